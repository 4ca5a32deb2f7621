/** An archive in S3-compatible object storage. */
package org.zinnia.tierlog.server.s3;
