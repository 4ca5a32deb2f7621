/**
 * Reads pacs.008 credit transfers and writes pacs.002 status reports; see {@code
 * docs/reference/iso20022.md}.
 */
package org.zinnia.tierlog.gateway.iso20022;
