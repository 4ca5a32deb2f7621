package org.zinnia.tierlog.server.monitoring;

import java.util.Locale;

/** A part of the wait for a receipt that one replica times on its own clock. */
public enum Stage {
  ENTRY_TO_BLOCK("From a bundle's submission to the arrival of its block"),
  ENTRY_TO_COMMIT("From there to the block's commit"),
  ENTRY_TO_RECEIPT("From there to enough replies"),
  ENTRY_TOTAL("The sum of the three"),
  LANE_BUILD("A lane's leader builds and sends a batch"),
  LANE_FIRST_ROUND("It waits for a quorum of votes"),
  LANE_VOTER_CHECK("Within that: a voter checks the header, awaits the body and signs"),
  LANE_VOTER_SYNC("Within that: it waits for its disk"),
  LANE_AGGREGATION("The leader verifies the votes"),
  LANE_SECOND_ROUND("It waits for the commit certificate"),
  BLOCK_WAIT("A lane's certificate waits at tier 2's leader for a block"),
  BLOCK_BUILD("That leader builds and sends a block"),
  BLOCK_FIRST_ROUND("It waits for a quorum of votes"),
  BLOCK_VOTER_HEADER("Within that: a voter checks the header"),
  BLOCK_VOTER_DATA("Within that: it waits for batches and for execution"),
  BLOCK_VOTER_SEQUENCING("Within that: it computes the log and signs"),
  BLOCK_VOTER_SYNC("Within that: it waits for its disk and for the lane certificates' check"),
  BLOCK_AGGREGATION("The leader verifies the votes"),
  BLOCK_SECOND_ROUND("It waits for the order certificate"),
  CUT_VERIFICATION("One pairing batch of lane certificates, beside the protocol thread"),
SYNC_LOG("One sync of the log, with the mark"),
  SYNC_SAFETY("One sync of votes ahead of the log, with the mark"),
  SYNC_MARK("One write of the mark"),
  PROTOCOL_QUEUE("An event waits for the protocol thread"),
  PROTOCOL_POLL("The protocol thread does its pending work");

  private final String description;

  Stage(String description) {
    this.description = description;
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getDescription() {
    return description;
  }
}
