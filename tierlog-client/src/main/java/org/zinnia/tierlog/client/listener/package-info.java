/** Limits that the gRPC servers of replicas and gateways share. Not part of the SDK's API. */
package org.zinnia.tierlog.client.listener;
