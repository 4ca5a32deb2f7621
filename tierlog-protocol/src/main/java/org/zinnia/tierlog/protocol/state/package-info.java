/** The formats and proofs of an application's state and events. They need no application code. */
package org.zinnia.tierlog.protocol.state;
