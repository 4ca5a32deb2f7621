package org.zinnia.tierlog.gateway.iso20022;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.util.List;
import org.zinnia.tierlog.gateway.iso20022.ParsedElement.Node;
import org.zinnia.tierlog.gateway.payment.RejectionRecord;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.codec.Encoder;
import org.zinnia.tierlog.protocol.crypto.Hash;
import org.zinnia.tierlog.protocol.ledger.AgentId;

/** Selects the elements that decide a payment, from its transaction and its group header. */
record ParsedTransaction(ParsedElement header, ParsedElement transaction) {
  /** The steps of the paths to the amount and the agents. */
  private static final List<String> DECIDING_NAMES =
      List.of(
          "IntrBkSttlmAmt",
          "TtlIntrBkSttlmAmt",
          "CtrlSum",
          "InstgAgt",
          "InstdAgt",
          "IntrmyAgt1",
          "DbtrAgt",
          "CdtrAgt",
          "FinInstnId",
          "BICFI",
          "ClrSysMmbId",
          "ClrSysId",
          "Cd",
          "Prtry",
          "MmbId");

  Node getAmount() {
    return transaction.root().getChild("IntrBkSttlmAmt");
  }

  Agent getPayer() {
    return selectPayer(getInherited("InstgAgt"));
  }

  Agent getPayee() {
    return selectPayee(getInherited("InstdAgt"));
  }

  SettlementTimes getTimes() {
    Node request = transaction.root().getChild("SttlmTmReq");
    return new SettlementTimes(
        getInherited("IntrBkSttlmDt").getText(),
        request.getChild("FrTm").getText(),
        request.getChild("RjctTm").getText());
  }

  /**
   * Returns the earlier {@code XpryDtTm} of the transaction and its header, which version 13 has.
   */
  long computeStatedExpiryMs() throws Rejection {
    Node own = transaction.root().getChild("AddtlDtTm").getChild("XpryDtTm");
    try {
      return Math.min(
          SettlementTimes.parseExpiryMs(own.getText()),
          SettlementTimes.parseExpiryMs(header.root().getChild("XpryDtTm").getText()));
    } catch (IllegalArgumentException e) {
      throw new Rejection(Rejection.Reason.INVALID_FORMAT, String.valueOf(e.getMessage()));
    }
  }

  /** Returns a child of {@code PmtId}, or "". */
  String getIdentifier(String name) {
    return transaction.root().getChild("PmtId").getChild(name).getText();
  }

  /** Returns whether two readers could see different amounts or agents. */
  boolean isAmbiguous() {
    return (header.error() != null && header.root().hasRepeatedPath(DECIDING_NAMES))
        || (transaction.error() != null && transaction.root().hasRepeatedPath(DECIDING_NAMES));
  }

  /** Covers the names under which the directory lists the agents, without their aliases. */
  Hash digestAgentNames() {
    return digestAgents(new Agent(getPayer().getName(), ""), new Agent(getPayee().getName(), ""));
  }

  Hash digestAgents() {
    return digestAgents(getPayer(), getPayee());
  }

  private static Hash digestAgents(Agent payer, Agent payee) {
    Encoder encoder = new Encoder();
    for (Agent agent : List.of(payer, payee)) {
      encoder.writeString(AgentId.normalizeName(agent.bic()));
      encoder.writeString(AgentId.normalizeName(agent.memberId()));
    }
    return Hash.compute(encoder.toBytes());
  }

  /**
   * Covers the transaction's own values for which one gateway, or one time, may reject what another
   * accepts. It must read nothing of {@code header}, which a retry may change.
   */
  Bytes computeRejectionId(String key) {
    BigDecimal amount = getAmount().parseDecimal();
    SettlementTimes times = getTimes();
    Node instructingAgent = transaction.root().getChild("InstgAgt");
    Node instructedAgent = transaction.root().getChild("InstdAgt");
    // Adding one of these overrides the header's, even if it equals DbtrAgt or CdtrAgt.
    Encoder encoder =
        new Encoder()
            .write(digestAgents(selectPayer(instructingAgent), selectPayee(instructedAgent)))
            .writeBoolean(instructingAgent.isPresent())
            .writeBoolean(instructedAgent.isPresent());
    List.of(
            key,
            Ascii.toUpperCase(getAmount().getCurrency()),
            amount == null ? "" : amount.stripTrailingZeros().toPlainString(),
            transaction.root().getChild("IntrBkSttlmDt").getText(),
            times.fromTime(),
            times.rejectTime())
        .forEach(encoder::writeString);
    return Hash.compute(encoder.toBytes()).toBytes().slice(0, RejectionRecord.ID_BYTES);
  }

  private Agent selectPayer(Node instructingAgent) {
    return Agent.parseNode(selectFirst(instructingAgent, "DbtrAgt"));
  }

  private Agent selectPayee(Node instructedAgent) {
    return Agent.parseNode(selectFirst(selectFirst(instructedAgent, "IntrmyAgt1"), "CdtrAgt"));
  }

  private Node getInherited(String name) {
    Node own = transaction.root().getChild(name);
    return own.isPresent() ? own : header.root().getChild(name);
  }

  private Node selectFirst(Node preferred, String otherName) {
    return preferred.isPresent() ? preferred : transaction.root().getChild(otherName);
  }
}
