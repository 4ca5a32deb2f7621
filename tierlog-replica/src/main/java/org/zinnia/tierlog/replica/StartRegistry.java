package org.zinnia.tierlog.replica;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.tierlog.consensus.Deadline;
import org.zinnia.tierlog.consensus.StepClock;
import org.zinnia.tierlog.core.message.PeerMessage;
import org.zinnia.tierlog.core.port.Keyring;
import org.zinnia.tierlog.core.port.ReplicaStore;
import org.zinnia.tierlog.core.service.DiskTrust;
import org.zinnia.tierlog.core.service.Outbox;
import org.zinnia.tierlog.core.service.SyncQueue;
import org.zinnia.tierlog.protocol.agreement.Nonce;
import org.zinnia.tierlog.protocol.agreement.StartProof;
import org.zinnia.tierlog.protocol.cluster.Epoch;
import org.zinnia.tierlog.protocol.cluster.ValidatorSet;
import org.zinnia.tierlog.protocol.codec.Bytes;
import org.zinnia.tierlog.protocol.crypto.Domain;
import org.zinnia.tierlog.protocol.proof.EpochChain;

/**
 * Tells a replica that has skipped blocks by a snapshot whether they hold a later start of its own
 * member. Peers keep each member's latest {@link StartProof} for that. See
 * docs/reference/recovery.md.
 */
final class StartRegistry {
  /** Marks a {@link PeerMessage.StartAnswer} that confirms a notice, and answers no query. */
  private static final Nonce CONFIRMATION = new Nonce(0, 0);

  private final Keyring keys;
  private final EpochChain epochs;
  private final ReplicaStore store;
  private final SyncQueue syncQueue;
  private final Outbox outbox;
  private final DiskTrust trust;
  private final Map<Integer, StartProof> proofsByMember;
  private final Set<Integer> answeredPeers = new HashSet<>();
  private final Deadline nextQuery;

  /** Limits the file writes that peers can cause. */
  private final Deadline nextWrite;

  /** The peers that may lack {@link #repeatedNotice}. */
  private final Set<Integer> unconfirmedPeers = new TreeSet<>();

  private final Deadline nextRepeat;

  /** The notice of the start that has made a stale disk trusted. */
  private PeerMessage.@Nullable StartNotice repeatedNotice;

  private boolean hasUnwrittenProofs;
  private long announcedHeight;
  private boolean hasBeenStale;

  /** The nonce of the query that was started last. */
  private @Nullable Nonce queryNonce;

  StartRegistry(
      Keyring keys,
      EpochChain epochs,
      ReplicaStore store,
      SyncQueue syncQueue,
      Outbox outbox,
      StepClock clock,
      DiskTrust trust) {
    this.keys = keys;
    this.epochs = epochs;
    this.store = store;
    this.syncQueue = syncQueue;
    this.outbox = outbox;
    this.trust = trust;
    this.proofsByMember = new TreeMap<>(store.readStartProofs());
    this.nextQuery = new Deadline(clock);
    this.nextWrite = new Deadline(clock);
    this.nextRepeat = new Deadline(clock);
    this.announcedHeight = store.getNonceHeight();
  }

  /** Starts a query if a trusted log lacks blocks above its last nonce. */
  void checkSkippedBlocks(RandomGenerator random) {
    if (trust.isTopLayerTrusted()
        && store.getContiguousHeight(Math.max(store.getNonceHeight(), store.getHorizonHeight()))
            < store.getCommittedHeight()) {
      queryNonce = Nonce.draw(random);
      answeredPeers.clear();
      nextQuery.expire();
      trust.setSkippedBlocksUnchecked(true);
    }
  }

  /** A false proof harms only its sender. A repeated one is confirmed. */
  void onNotice(int sender, PeerMessage.StartNotice notice) {
    if (notice.proof().equals(proofsByMember.put(sender, notice.proof()))) {
      outbox.send(sender, new PeerMessage.StartAnswer(CONFIRMATION, notice.proof()));
    } else {
      hasUnwrittenProofs = true;
    }
  }

  void onQuery(int sender, PeerMessage.StartQuery query) {
    outbox.send(sender, new PeerMessage.StartAnswer(query.nonce(), proofsByMember.get(sender)));
  }

  void onAnswer(int sender, PeerMessage.StartAnswer answer) {
    StartProof proof = answer.proof();
    if (repeatedNotice != null && repeatedNotice.proof().equals(proof)) {
      unconfirmedPeers.remove(sender);
    }
    if (answer.nonce().equals(queryNonce)
        && answeredPeers.add(sender)
        && proof != null
        && isAuthentic(proof)) {
      trust.onStartProof(proof.height());
    }
  }

  void poll() {
    if (hasUnwrittenProofs && nextWrite.restartIfExpired(getTimeoutMs())) {
      hasUnwrittenProofs = false;
      store.replaceStartProofs(proofsByMember);
    }
    hasBeenStale |= !trust.isTopLayerTrusted();
    if (store.getNonceHeight() != announcedHeight) {
      announceStart();
    }
    if (repeatedNotice != null
        && !unconfirmedPeers.isEmpty()
        && nextRepeat.restartIfExpired(getTimeoutMs())) {
      unconfirmedPeers.removeIf(peer -> !epochs.getLatestEpoch().getConfiguration().isActive(peer));
      outbox.multicast(List.copyOf(unconfirmedPeers), repeatedNotice);
    }
    if (queryNonce != null && trust.hasUncheckedBlocks()) {
      pollQuery(queryNonce);
    }
  }

  /**
   * Only a disk that has replaced another tells every member, until each has confirmed, so the
   * start of a whole cluster is not all-to-all.
   */
  private void announceStart() {
    announcedHeight = store.getNonceHeight();
    Epoch epoch = epochs.getEpochAfter(announcedHeight);
    Bytes signature =
        keys.selectKeys(epoch.getConfiguration())
            .replySigner()
            .sign(createMessage(epoch, announcedHeight));
    PeerMessage.StartNotice notice =
        new PeerMessage.StartNotice(new StartProof(announcedHeight, signature));
    List<Integer> peers =
        epoch.getCommittees().stream()
            .filter(committee -> hasBeenStale || committee.contains(keys.member()))
            .flatMap(committee -> committee.getMembers().stream())
            .filter(member -> member != keys.member())
            .toList();
    if (hasBeenStale) {
      repeatedNotice = notice;
      outbox.multicast(peers, notice);
      unconfirmedPeers.addAll(peers);
      nextRepeat.restart(getTimeoutMs());
    } else {
      // A proof of a height that a crash has lost would expose the disk that made it.
      syncQueue.runAfterSync(() -> outbox.multicast(peers, notice));
    }
    hasBeenStale = false;
  }

  private void pollQuery(Nonce nonce) {
    ValidatorSet validators = epochs.getLatestEpoch().getValidators();
    List<Integer> missingPeers =
        validators.getMembers().stream()
            .filter(member -> member != keys.member() && !answeredPeers.contains(member))
            .toList();
    if (validators.getSize() - missingPeers.size() >= validators.getQuorum()) {
      trust.setSkippedBlocksUnchecked(false);
    } else if (nextQuery.restartIfExpired(getTimeoutMs() / 2)) {
      outbox.multicast(missingPeers, new PeerMessage.StartQuery(nonce));
    }
  }

  /** A start of the member's other site says nothing about this disk. */
  private boolean isAuthentic(StartProof proof) {
    Epoch epoch = epochs.getEpochAfter(proof.height());
    return epoch.getConfiguration().isActive(keys.getNodeId(epoch.getConfiguration()))
        && epoch
            .getCrypto()
            .ed25519()
            .verify(
                epoch.getMember(keys.member()).replyKey(),
                createMessage(epoch, proof.height()),
                proof.signature());
  }

  /** The epoch's first checkpoint makes a proof from a discarded log invalid. */
  private Bytes createMessage(Epoch epoch, long height) {
    return Domain.START_PROOF.createMessage(
        epoch.getClusterId(),
        out -> out.write(epoch.getStartCheckpoint()).writeInt(keys.member()).writeLong(height));
  }

  private int getTimeoutMs() {
    return epochs.getLatestEpoch().getParameters().blockTimeoutMs();
  }
}
