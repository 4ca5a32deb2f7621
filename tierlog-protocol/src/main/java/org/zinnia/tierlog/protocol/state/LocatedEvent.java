package org.zinnia.tierlog.protocol.state;

/**
 * An event, with what its batch says about it.
 *
 * @param cursor selects this event and all later ones
 * @param position the index of its instruction, or for a hook that of the log's next instruction
 * @param timestampMs the certified Unix time of its block
 */
public record LocatedEvent(FeedCursor cursor, long position, long timestampMs, FeedEvent event) {
  public boolean hasInstruction() {
    return event.index() != FeedEvent.NO_INDEX;
  }
}
