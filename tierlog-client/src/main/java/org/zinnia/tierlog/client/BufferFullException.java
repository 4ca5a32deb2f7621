package org.zinnia.tierlog.client;

/** The client holds its limit of instructions without a receipt, and has not accepted this one. */
public final class BufferFullException extends TierlogException {
  private static final long serialVersionUID = 1;

  BufferFullException() {
    super(
        "the client's buffer is full (maxBufferedBytes); repeat this call after a receipt arrives");
  }
}
