/** The tree that carries each batch from its lane's leader to every replica, and repairs itself. */
package org.zinnia.tierlog.dissemination.relay;
