/**
 * Attachments that only the payer's and the payee's members can read; see {@code
 * docs/reference/formats.md}.
 */
package org.zinnia.tierlog.client.attachment;
