package org.zinnia.tierlog.gateway.iso20022;

import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.gateway.iso20022.ParsedElement.Node;
import org.zinnia.tierlog.gateway.iso20022.Rejection.Reason;
import org.zinnia.tierlog.protocol.ledger.AccountId;
import org.zinnia.tierlog.protocol.ledger.AgentDirectory;
import org.zinnia.tierlog.protocol.ledger.AgentHolder;
import org.zinnia.tierlog.protocol.ledger.AgentId;
import org.zinnia.tierlog.protocol.ledger.CurrencyCode;

/**
 * A bank, by the names that the directory may list. An absent name is "".
 *
 * @param memberId {@code MmbId}, after its clearing system and a colon if the message names one
 */
record Agent(String bic, String memberId) {
  static Agent parseNode(Node agent) {
    Node institution = agent.getChild("FinInstnId");
    Node membership = institution.getChild("ClrSysMmbId");
    Node system = membership.getChild("ClrSysId");
    String prefix =
        system.isPresent()
            ? system.getChild("Cd").getText() + system.getChild("Prtry").getText() + ":"
            : "";
    return new Agent(
        institution.getChild("BICFI").getText(), prefix + membership.getChild("MmbId").getText());
  }

  /** Returns null if the directory cannot list its name. It omits an alias that none can hold. */
  @Nullable AgentId findId() {
    String name = AgentId.normalizeName(getName());
    String alias = bic.isEmpty() ? "" : AgentId.normalizeName(memberId);
    return AgentId.isValidName(name)
        ? new AgentId(name, AgentId.isValidName(alias) ? alias : "")
        : null;
  }

  String getName() {
    return bic.isEmpty() ? memberId : bic;
  }

  AgentHolder resolveHolder(AgentDirectory directory) throws Rejection {
    if (getName().isEmpty()) {
      throw new Rejection(Reason.UNKNOWN_BANK, "an agent has neither BICFI nor MmbId");
    }
    AgentHolder holder = directory.findHolder(AgentId.normalizeName(getName()));
    if (holder == null) {
      throw new Rejection(Reason.UNKNOWN_BANK, "agent " + getName() + " is not in the directory");
    }
    if (namesOtherMember(directory, holder.member())) {
      throw new Rejection(
          Reason.UNKNOWN_BANK, "BICFI " + bic + " and MmbId " + memberId + " name two members");
    }
    return holder;
  }

  AccountId resolveAccount(AgentDirectory directory, CurrencyCode currency) throws Rejection {
    AccountId account = resolveHolder(directory).findAccount(currency);
    if (account == null) {
      throw new Rejection(
          Reason.UNKNOWN_BANK, "agent " + getName() + " has no account in " + currency);
    }
    return account;
  }

  boolean namesOtherMember(AgentDirectory directory, int member) {
    return directory.isHeldByOther(AgentId.normalizeName(bic), member)
        || directory.isHeldByOther(AgentId.normalizeName(memberId), member);
  }
}
