package org.zinnia.tierlog.protocol.ledger;

import java.util.List;
import org.zinnia.tierlog.application.EventType;

/** The types of the ledger's events. An instruction has at most one event for each member. */
public final class LedgerEventTypes {
  /** An instruction of which the member is a party has had its effect. The payload is empty. */
  public static final EventType EXECUTED = new EventType(0, "executed");

  /** The payload is the id of the reservation, in 8 bytes. */
  public static final EventType RESERVATION_EXPIRED = new EventType(1, "reservation_expired");

  /** A plain transfer that its payer has signed was rejected. The payload is the outcome code. */
  public static final EventType TRANSFER_REJECTED = new EventType(2, "transfer_rejected");

  private LedgerEventTypes() {}

  public static List<EventType> listTypes() {
    return List.of(EXECUTED, RESERVATION_EXPIRED, TRANSFER_REJECTED);
  }
}
