package org.zinnia.tierlog.server.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;

/** The Submit calls that wait for a positive allowance. The protocol thread owns it. */
public final class AllowanceQueries {
  private final Map<Integer, List<CompletableFuture<Long>>> queriesByMember = new TreeMap<>();

  /** A call that ends cancels its query. */
  public void addQuery(int member, CompletableFuture<Long> allowance) {
    queriesByMember.computeIfAbsent(member, _ -> new ArrayList<>()).add(allowance);
  }

  /** Divides each positive allowance equally among its member's waiting calls. */
  public void answerQueries(IntToLongFunction allowances) {
    if (queriesByMember.isEmpty()) {
      return;
    }
    for (int member : List.copyOf(queriesByMember.keySet())) {
      List<CompletableFuture<Long>> queries = Objects.requireNonNull(queriesByMember.get(member));
      queries.removeIf(CompletableFuture::isDone);
      long allowance = allowances.applyAsLong(member);
      if (allowance > 0 || queries.isEmpty()) {
        queriesByMember.remove(member);
        queries.forEach(query -> query.complete(Math.ceilDiv(allowance, queries.size())));
      }
    }
  }
}
