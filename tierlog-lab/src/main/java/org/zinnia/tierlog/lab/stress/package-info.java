/** Fixed cases of overload and failure, for comparing builds on one machine. */
package org.zinnia.tierlog.lab.stress;
