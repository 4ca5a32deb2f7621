package org.zinnia.tierlog.core.port;

/** Another process has taken this replica's member over. A restart would fence that one in turn. */
public final class FencedProcessException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public FencedProcessException(int member, String evidence) {
    super(
        ("another process runs with the keys of member %d, or this one was restored from a snapshot"
                + " of its memory: %s. Run one replica for each member, and start this one again"
                + " only if no other runs")
            .formatted(member, evidence));
  }
}
