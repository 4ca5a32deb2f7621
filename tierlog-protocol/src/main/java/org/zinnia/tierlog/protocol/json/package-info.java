/** The JSON conventions of results and input files, and their error messages. */
package org.zinnia.tierlog.protocol.json;
