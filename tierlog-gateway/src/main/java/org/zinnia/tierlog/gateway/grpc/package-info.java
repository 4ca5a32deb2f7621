/** The gRPC API that {@code gateway.proto} describes. */
package org.zinnia.tierlog.gateway.grpc;
