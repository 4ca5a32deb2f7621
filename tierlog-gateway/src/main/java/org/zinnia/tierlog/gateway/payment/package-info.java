/**
 * Saves at most one instruction for each idempotency key. The log is the only durable state: each
 * payment carries its key ({@link GatewayRecord}), a starting process makes every instruction of
 * its predecessors either ordered or unorderable ({@link WriterGeneration}), and then reads the
 * ordered ones into its {@link KeyTable} ({@link KeyRecovery}). Only then does {@link
 * PaymentWriter} accept keys.
 */
package org.zinnia.tierlog.gateway.payment;
