package org.zinnia.tierlog.gateway.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.protocol.ledger.Leg;

/** A {@link Leg} as callers write it. */
public record LegFields(
    @Nullable String from, @Nullable String to, @Nullable Long amount, @Nullable String currency) {
  static LegFields fromLeg(Leg leg) {
    return new LegFields(
        leg.payer().toString(), leg.payee().toString(), leg.amount(), leg.currency().toString());
  }

  static List<Leg> parseLegs(@Nullable List<LegFields> legs) {
    return Fields.parseElements("legs", legs, LegFields::toLeg);
  }

  private Leg toLeg() {
    return new Leg(
        Fields.parseAccount("from", from),
        Fields.parseAccount("to", to),
        Fields.requireField("amount", amount),
        Fields.parseCurrency(currency));
  }
}
