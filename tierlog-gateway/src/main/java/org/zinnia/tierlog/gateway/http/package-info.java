/** The HTTP/JSON API that {@code openapi.yaml} describes. */
package org.zinnia.tierlog.gateway.http;
