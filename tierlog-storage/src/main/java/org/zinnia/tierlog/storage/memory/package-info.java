/** A simulated disk for tests and the lab. It has its own jar, with the classifier "memory". */
package org.zinnia.tierlog.storage.memory;
