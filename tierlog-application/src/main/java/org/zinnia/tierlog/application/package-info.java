/**
 * The interface between the log and the business rules that replicas execute. Start at {@link
 * org.zinnia.tierlog.application.Application}.
 */
package org.zinnia.tierlog.application;
