/** Opens the client keys that key files name, including those in a hardware security module. */
package org.zinnia.tierlog.client.key;
