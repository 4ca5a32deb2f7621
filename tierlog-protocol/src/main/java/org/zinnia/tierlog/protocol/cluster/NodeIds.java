package org.zinnia.tierlog.protocol.cluster;

import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.tierlog.protocol.Limits;

/**
 * The ids of the processes that hold the log. A member's replica has the member's id. An observer's
 * id states who has authorised it, so two banks never compete for one.
 *
 * <pre>
 * 1000 + m                      the standby of member m: the one of its two sites that does not vote
 * 2000 + m, 3000 + m, 4000 + m  the observers that member m authorises
 * 5000 to 5099                  the independent observers that governance admits
 * </pre>
 */
public final class NodeIds {
  public static final int MAX_OBSERVERS_PER_MEMBER = 3;
  public static final int FIRST_INDEPENDENT = (2 + MAX_OBSERVERS_PER_MEMBER) * Limits.MAX_MEMBERS;
  public static final int MAX_ID = FIRST_INDEPENDENT + 99;

  private NodeIds() {}

  /** Returns whether {@code id} is that of any kind of observer, a standby included. */
  public static boolean isObserver(int id) {
    return id >= Limits.MAX_MEMBERS && id <= MAX_ID;
  }

  public static boolean isStandby(int id) {
    return id / Limits.MAX_MEMBERS == 1;
  }

  public static boolean isIndependent(int id) {
    return id >= FIRST_INDEPENDENT && id <= MAX_ID;
  }

  public static boolean isMemberAuthorized(int id) {
    return isObserver(id) && !isStandby(id) && !isIndependent(id);
  }

  public static int getStandbyId(int member) {
    return Limits.MAX_MEMBERS + member;
  }

  /** Returns the ids that {@code member} may give to its observers. */
  public static List<Integer> listObserverIds(int member) {
    return IntStream.range(0, MAX_OBSERVERS_PER_MEMBER)
        .mapToObj(index -> (2 + index) * Limits.MAX_MEMBERS + member)
        .toList();
  }

  /** Returns the member that runs the node, or {@code id} itself for an independent observer. */
  public static int getOwner(int id) {
    return id >= FIRST_INDEPENDENT ? id : id % Limits.MAX_MEMBERS;
  }

  /**
   * Returns the member that a secondary site can vote for, and any other {@code siteId} unchanged.
   */
  public static int getVoterId(int siteId) {
    return isStandby(siteId) ? getOwner(siteId) : siteId;
  }

  /** Like {@link #formatNode}, for the id under which a process is listed. */
  public static String formatSite(int siteId) {
    return isStandby(siteId) ? "secondary site of member " + getOwner(siteId) : formatNode(siteId);
  }

  /** Returns {@code member 2} or {@code observer 2002}. */
  public static String formatNode(int id) {
    return (isObserver(id) ? "observer " : "member ") + id;
  }
}
