package org.zinnia.tierlog.application;

import java.nio.ByteBuffer;

/**
 * One entry of the log. Each is executed exactly once, however often its client has sent it.
 *
 * @param index its log index, which is a unique id for anything that it creates
 * @param member the member whose client key signed it
 * @param payload read-only and big-endian, from position 0, and valid only during the call
 */
public record Instruction(long index, int member, ByteBuffer payload) {}
