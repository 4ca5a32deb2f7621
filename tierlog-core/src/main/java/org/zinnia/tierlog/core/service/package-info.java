/** Services that all of a replica's components share, on the protocol thread. */
package org.zinnia.tierlog.core.service;
