package org.zinnia.tierlog.application;

/**
 * A kind of event. Events tell a member what an outcome cannot: that another member's instruction
 * concerns it, or that something has settled or expired later.
 *
 * @param id 0 to {@link Schema#MAX_ID}. Feeds outlive upgrades, so never reuse one.
 */
public record EventType(int id, String name) {
  public EventType {
    Arguments.checkRange("event type id", id, 0, Schema.MAX_ID);
    Arguments.checkName("event type name", name);
  }
}
