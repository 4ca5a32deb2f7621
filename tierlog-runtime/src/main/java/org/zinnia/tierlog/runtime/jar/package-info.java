/** Finds and loads the jars that a cluster pins by their hashes. */
package org.zinnia.tierlog.runtime.jar;
