package org.zinnia.tierlog.gateway.iso20022;

import java.util.Optional;
import java.util.stream.Stream;
import org.zinnia.tierlog.gateway.iso20022.ParsedElement.Node;
import org.zinnia.tierlog.gateway.iso20022.Rejection.Reason;
import org.zinnia.tierlog.protocol.ledger.AccountId;

/**
 * A bank, by the names that the participants file may list. An absent name is "".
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

  AccountId resolveAccount(Participants participants, String currency) throws Rejection {
    String name = bic.isEmpty() ? memberId : bic;
    if (name.isEmpty()) {
      throw new Rejection(Reason.UNKNOWN_BANK, "an agent has neither BICFI nor MmbId");
    }
    Optional<AccountId> account = participants.selectCurrency(currency).findAccount(name);
    if (account.isEmpty()) {
      throw new Rejection(
          Reason.UNKNOWN_BANK, "agent " + name + " is not in the participants file");
    }
    if (namesOtherMember(participants, account.get().member())) {
      throw new Rejection(
          Reason.UNKNOWN_BANK, "BICFI " + bic + " and MmbId " + memberId + " name two members");
    }
    return account.get();
  }

  boolean namesOtherMember(Participants participants, int member) {
    return Stream.of(bic, memberId)
        .filter(name -> !name.isEmpty())
        .flatMap(name -> participants.findMember(name).stream())
        .anyMatch(named -> named != member);
  }
}
