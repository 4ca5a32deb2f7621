/** The signed replies that turn an order certificate into a receipt. */
package org.zinnia.tierlog.ordering.reply;
