/*
 * The safety rules, view change and restart of one agreement engine, for four validators of which
 * one is Byzantine. docs/internals/model.md lists the abstractions and the results; model/check runs it.
 *
 * There are no messages and no leaders. A released signature is known to everybody for ever, the
 * Byzantine validator has signed everything, and a validator may take any step that its rules
 * allow, at any time. That covers every leader, every timeout and every network.
 *
 * Bounds, set with -D:
 *   PROPOSALS  proposals besides the genesis, in a tree of any shape
 *   VIEWS      views, numbered in ascending order
 *   WIPES      times at which any number of validators lose their disks, and recover by nonce
 *   ONE_DISK   if defined, each of those times only one does, which allows larger bounds
 *   BACKUP     if defined, a lost disk may be replaced by any earlier copy, not only an empty one
 *   RIVALS     if defined, the earlier process of a lost disk keeps running, until the nonce fences it
 *   ROLLBACKS  how many lost disks still match their marks, and resume by a roll call of a quorum
 *   UNANIMOUS  if defined, a roll call hears all validators, and only earlier commits are checked
 *   NO_LIAR    if defined, all four validators are correct
 *   COMMIT_VOTES  if defined, validators also cast commit votes, as in a lane
 *   CRASHES    if defined, validator 0 syncs in a separate step, and may lose power at any time
 *
 * Each BUG_ macro plants one defect. AGREEMENT_ONLY asserts only that commits do not conflict.
 */

#ifndef WIPES
#define WIPES 0
#endif

#if PROPOSALS < 1 || PROPOSALS > 7 || VIEWS < 2 || VIEWS > 8 || WIPES > 3
#error "expected PROPOSALS from 1 to 7, VIEWS from 2 to 8, and WIPES up to 3"
#endif

#if defined(RIVALS) && (WIPES != 1 || defined(BACKUP) || defined(ROLLBACKS))
#error "expected RIVALS only with WIPES=1, and without BACKUP and ROLLBACKS"
#endif

#ifdef NO_LIAR
#define CORRECT_COUNT 4
#else
#define CORRECT_COUNT 3
#endif
#define LIAR_COUNT (4 - CORRECT_COUNT)
#ifdef BUG_SMALL_QUORUM
#define QUORUM 2
#else
#define QUORUM 3
#endif

#define GENESIS 0
#define NONE 255

/* The proposals. The tree is chosen at the start, a view and a justify at the first vote. */
byte parent[PROPOSALS + 1];
byte height[PROPOSALS + 1];
byte ancestors[PROPOSALS + 1]; /* bit a - 1 is set if a is the proposal or an ancestor */
byte view[PROPOSALS + 1] = NONE;
byte justify[PROPOSALS + 1];
byte certified;                /* bit p is set if p has a certificate */
byte commit_certified;         /* bit p is set if p has a quorum of commit votes */

/*
 * Wipe g draws nonce g. The chain of a proposal carries the nonces up to nonce_count, so nobody
 * can name that proposal, or sign anything about it, before the last of those wipes.
 */
byte nonce_count[PROPOSALS + 1];
byte wipe_count;
byte resume_count;
byte early_commits; /* bit p is set if the certificate of p was a commit before the last wipe */

/* Only the rank of the lock matters. */
typedef EngineState { byte current_view; byte last_voted; byte lock };

/*
 * The correct validators. answered_lock holds the released view answers: by wipe_count at the time
 * and by view, the lowest lock. It stands for an answer on every base that ranks at least as high
 * and could be named then, certified or not.
 */
#define ANSWER_COUNT ((WIPES + 1) * (VIEWS - 1))
#define ANSWER_INDEX(wipes, v) ((wipes) * (VIEWS - 1) + (v) - 1)
typedef ValidatorState {
  EngineState state;
  EngineState backup;
  byte awaited_nonce; /* 0 while Recovery.isRecovered */
#ifdef RIVALS
  /* The other process has the state backup. is_earlier is set while the earlier one takes steps. */
  byte has_rival, is_earlier, rival_awaited_nonce;
#endif
  byte votes;         /* bit p is set if it has released a vote for the uncertified p */
  byte commit_votes;  /* likewise for its commit votes */
  byte answered_lock[ANSWER_COUNT] = NONE
};
ValidatorState validator[CORRECT_COUNT];
#define STATE(i) validator[i].state

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define RANK(p) (view[p] * (PROPOSALS + 1) + height[p])
#define EXTENDS(p, a) ((ancestors[p] & ancestors[a]) == ancestors[a])
#define CONFLICTS(p, q) (!EXTENDS(p, q) && !EXTENDS(q, p))
#define IS_CERTIFIED(p) (certified >> (p) & 1)
#define IS_QUORUM(correct_count) (LIAR_COUNT + (correct_count) >= QUORUM)
#define HAS_VOTED(i, p) (validator[i].votes >> (p) & 1)
#define HAS_COMMIT_VOTED(i, p) (validator[i].commit_votes >> (p) & 1)
#define IS_COMMIT_CERTIFIED(p) (commit_certified >> (p) & 1)
#define IS_RECOVERED(i) (validator[i].awaited_nonce == 0)
#ifdef NO_LIAR
#define COUNT(TEST, p) (TEST(0, p) + TEST(1, p) + TEST(2, p) + TEST(3, p))
#else
#define COUNT(TEST, p) (TEST(0, p) + TEST(1, p) + TEST(2, p))
#endif

/* Proposal.createVoteStatement: whether the certificate of p commits COMMITTED(p). */
#if defined(BUG_COMMIT_ACROSS_VIEWS)
#define IS_COMMIT(p) (IS_CERTIFIED(p) && justify[p] != GENESIS)
#define COMMITTED(p) justify[p]
#elif defined(BUG_ONE_PHASE)
#define IS_COMMIT(p) IS_CERTIFIED(p)
#define COMMITTED(p) (p)
#elif defined(BUG_REPLIES_WITHOUT_CERTIFICATE)
/* A reply leaves with each commit vote. This takes those of more than a third for a receipt. */
#define IS_COMMIT(p) (IS_COMMIT_CERTIFIED(p) || LIAR_COUNT + COUNT(HAS_COMMIT_VOTED, p) >= 2)
#define COMMITTED(p) (p)
#else
/* A quorum of commit votes commits p itself, and so its justify too. */
#define IS_COMMIT(p) (IS_COMMIT_CERTIFIED(p) || \
  (IS_CERTIFIED(p) && justify[p] != GENESIS && view[justify[p]] == view[p]))
#define COMMITTED(p) (IS_COMMIT_CERTIFIED(p) -> (p) : justify[p])
#endif

/* DiskTrust.inspectBlock: the nonces that the chain of a proposal may carry, if i is to sign for it. */
#if defined(RIVALS) && !defined(BUG_NO_FENCE)
#define MAX_NONCE_COUNT(i) (wipe_count - validator[i].is_earlier)
#else
#define MAX_NONCE_COUNT(i) wipe_count
#endif

#ifdef UNANIMOUS
#define IS_CHECKED_COMMIT(p) (early_commits >> (p) & 1)
#else
#define IS_CHECKED_COMMIT(p) IS_COMMIT(p)
#endif

/* Scratch values, used only within one d_step. */
hidden byte x, y, signer_count, has_signed, vote_view;

inline copy_state(target, source) {
  target.current_view = source.current_view;
  target.last_voted = source.last_voted;
  target.lock = source.lock
}

inline check_invariants() {
  for (x : 1 .. PROPOSALS) {
    for (y : 1 .. PROPOSALS) {
      /* Agreement: committed proposals never conflict. */
      assert(!(IS_CHECKED_COMMIT(x) && IS_COMMIT(y) && CONFLICTS(COMMITTED(x), COMMITTED(y))));
#ifndef AGREEMENT_ONLY
      /* The certified proposals of one view lie on one chain. */
      assert(!(IS_CERTIFIED(x) && IS_CERTIFIED(y) && view[x] == view[y] && CONFLICTS(x, y)));
      /* A proposal certified in a later view extends every earlier commit. */
      assert(!(IS_COMMIT(x) && IS_CERTIFIED(y) && view[y] > view[x] && !EXTENDS(y, COMMITTED(x))))
#endif
    }
  }
}

/* The signers of a certificate do not matter, so they are dropped. */
inline release_vote(i, p) {
  validator[i].votes = (validator[i].votes | 1 << p) & ~certified;
  if
  :: IS_QUORUM(COUNT(HAS_VOTED, p)) ->
     certified = certified | 1 << p;
     for (x : 0 .. CORRECT_COUNT - 1) {
       validator[x].votes = validator[x].votes & ~certified
     }
     check_invariants()
  :: else
  fi
}

inline release_commit_vote(i, p) {
  validator[i].commit_votes = (validator[i].commit_votes | 1 << p) & ~commit_certified;
  if
  :: IS_QUORUM(COUNT(HAS_COMMIT_VOTED, p)) ->
     commit_certified = commit_certified | 1 << p;
     for (x : 0 .. CORRECT_COUNT - 1) {
       validator[x].commit_votes = validator[x].commit_votes & ~commit_certified
     }
     check_invariants()
  :: else
  fi
}

inline release_answer(i, index, rank) {
  validator[i].answered_lock[index] = MIN(validator[i].answered_lock[index], rank)
}

#include "reduction.pml"

#ifdef CRASHES
#include "crash.pml"
#else
/* The sync and the release are one step: a crash between them equals a lost message. */
inline send_vote(i, p) { release_vote(i, p) }
inline send_commit_vote(i, p) { release_commit_vote(i, p) }
inline send_answer(i, index) { release_answer(i, index, STATE(i).lock) }
#endif

/* Sets signer_count to the number of correct validators that have answered view v for base. */
inline count_answers(v, base) {
  signer_count = 0;
  for (x : 0 .. CORRECT_COUNT - 1) {
    has_signed = false;
    for (y : nonce_count[base] .. WIPES) {
      has_signed = has_signed ||
        (v > 0 && validator[x].answered_lock[ANSWER_INDEX(y, v)] <= RANK(base))
    }
    signer_count = signer_count + has_signed
  }
}

/* SafetyRules.isAnchored, after count_answers. A higher justify would end the view. */
#ifdef BUG_NO_ANCHOR
#define IS_ANCHORED(v, base) (view[base] <= v)
#else
#define IS_ANCHORED(v, base) (view[base] == v || (view[base] < v && IS_QUORUM(signer_count)))
#endif

/* SafetyRules.continuesLastVote. */
#if defined(BUG_NO_CHAIN_RULE)
#define CONTINUES(last, p, v, base) true
#elif defined(BUG_LOW_CERTIFICATE_REPLACES_VOTE)
#define CONTINUES(last, p, v, base) (v > view[last] || view[base] == v || EXTENDS(parent[p], last))
#else
#define CONTINUES(last, p, v, base) \
  (v > view[last] || RANK(last) <= RANK(base) || EXTENDS(parent[p], last))
#endif

/* SafetyRules.tryVote, for proposal p in view v with the certificate of base as its justify. */
inline try_vote(i, p, v, base) {
  count_answers(v, base);
  if
  :: IS_ANCHORED(v, base) && CONTINUES(STATE(i).last_voted, p, v, base) ->
     view[p] = v;
     justify[p] = base;
     STATE(i).last_voted = p;
#ifndef BUG_NO_LOCK
     STATE(i).lock = MAX(STATE(i).lock, RANK(base));
#endif
     send_vote(i, p)
  :: else
  fi
}

/* SafetyRules.tryCommitVote. Its other two conditions only hold a validator back. */
#ifdef BUG_COMMIT_VOTE_IN_OLD_VIEW
#define MAY_COMMIT_VOTE(i, p) (IS_CERTIFIED(p) && view[p] <= STATE(i).current_view)
#else
#define MAY_COMMIT_VOTE(i, p) (IS_CERTIFIED(p) && view[p] == STATE(i).current_view)
#endif
inline try_commit_vote(i, p) {
  if
  :: MAY_COMMIT_VOTE(i, p) && nonce_count[p] <= MAX_NONCE_COUNT(i) ->
#ifndef BUG_COMMIT_VOTE_WITHOUT_LOCK
     STATE(i).lock = MAX(STATE(i).lock, RANK(p));
#endif
     send_commit_vote(i, p)
  :: else
  fi
}

/*
 * SafetyRules.tryAnswerView. An answer changes nothing in its signer, so each is given as early as
 * possible, with the lowest lock. The first view has no view certificate.
 */
inline answer_view(i) {
  if
  :: validator[i].awaited_nonce == 0 && STATE(i).current_view > 0 ->
     send_answer(i, ANSWER_INDEX(MAX_NONCE_COUNT(i), STATE(i).current_view))
  :: else
  fi
}

/* Recovery.onCommitted and SafetyRules.raiseTo, with the commit certificate of p. */
inline recover(i, p) {
#ifndef BUG_NO_RAISE
  STATE(i).current_view = MAX(STATE(i).current_view, view[p]);
  STATE(i).last_voted = (RANK(p) > RANK(STATE(i).last_voted) -> p : STATE(i).last_voted);
  STATE(i).lock = MAX(STATE(i).lock, RANK(p));
#endif
  validator[i].awaited_nonce = 0;
  answer_view(i)
}

#ifdef BUG_NO_NONCE
#define COMMITS_NONCE(p, nonce) IS_COMMIT(p)
#else
#define COMMITS_NONCE(p, nonce) (IS_COMMIT(p) && nonce_count[COMMITTED(p)] >= nonce)
#endif

#ifdef ROLLBACKS
/*
 * RollCallRequester: every validator but the absent one confirms that it knows of nothing above the
 * certificate of p. Of what a validator knows, only its lock is certain to survive a restart.
 */
inline try_resume(i, p, absent) {
  has_signed = IS_CERTIFIED(p);
#ifndef BUG_LOW_ROLL_CALL
  for (x : 0 .. CORRECT_COUNT - 1) {
    has_signed = has_signed && (x == absent || STATE(x).lock <= RANK(p))
  }
#endif
  if
  :: has_signed -> resume_count++; recover(i, p)
  :: else
  fi
}
#endif

proctype Validator(byte i) {
  byte p, base, lost_set, absent;
#ifdef BUG_VOTE_IN_OLD_VIEW
#define VOTE_VIEW (view[p] < STATE(i).current_view -> view[p] : STATE(i).current_view)
#else
#define VOTE_VIEW STATE(i).current_view
#endif

end:
  do
  :: atomic {
       validator[i].awaited_nonce == 0 ->
       select (p : 1 .. PROPOSALS);
       if
       :: view[p] == NONE ->
          base = parent[p];
          do
          :: base != GENESIS -> base = parent[base]
          :: break
          od
       :: else -> base = justify[p]
       fi;
       d_step {
         if
         :: nonce_count[p] <= MAX_NONCE_COUNT(i) && IS_CERTIFIED(base) &&
            (view[p] == NONE || view[p] == VOTE_VIEW) ->
            vote_view = VOTE_VIEW;
            try_vote(i, p, vote_view, base);
            reduce_state()
         :: else
         fi;
         p = 0;
         base = 0
       }
     }

#ifdef COMMIT_VOTES
  :: atomic {
       IS_RECOVERED(i) ->
       select (p : 1 .. PROPOSALS);
       d_step { try_commit_vote(i, p); reduce_state(); p = 0 }
     }
#endif

  /* Timeout votes bind nobody, so the next view may be entered at any time. */
  :: d_step {
       validator[i].awaited_nonce == 0 && STATE(i).current_view < VIEWS - 1 ->
       STATE(i).current_view++;
       answer_view(i);
       reduce_state()
     }

#if WIPES > 0
  /* Any set of disks is lost. The others answer again, for bases that carry the new nonces. */
  :: atomic {
       i == 0 && wipe_count < WIPES ->
#ifdef ONE_DISK
       select (lost_set : 0 .. CORRECT_COUNT - 1);
       lost_set = 1 << lost_set;
#else
       select (lost_set : 1 .. (1 << CORRECT_COUNT) - 1);
#endif
       d_step {
         wipe_count++;
#ifdef UNANIMOUS
         for (x : 1 .. PROPOSALS) {
           early_commits = early_commits | IS_COMMIT(x) << x
         }
#endif
         for (x : 0 .. CORRECT_COUNT - 1) {
           if
           :: lost_set >> x & 1 ->
#ifndef BUG_OLD_DISK_TRUSTED
              validator[x].awaited_nonce = wipe_count;
#endif
#ifdef RIVALS
              validator[x].has_rival = true;
              swap_states(STATE(x), validator[x].backup)
#else
              copy_state(STATE(x), validator[x].backup)
#endif
           :: else
           fi;
           answer_view(x)
         }
         lost_set = 0;
         reduce_state()
       }
     }

#ifdef RIVALS
  :: d_step {
       validator[i].has_rival ->
       swap_states(STATE(i), validator[i].backup);
       swap_bytes(validator[i].awaited_nonce, validator[i].rival_awaited_nonce);
       validator[i].is_earlier = !validator[i].is_earlier;
       reduce_state()
     }
#endif

#ifdef ROLLBACKS
  :: atomic {
       !IS_RECOVERED(i) && resume_count < ROLLBACKS ->
       select (p : 0 .. PROPOSALS);
#ifdef UNANIMOUS
       absent = NONE;
#else
       select (absent : 0 .. CORRECT_COUNT - 1);
#endif
       d_step { try_resume(i, p, absent); reduce_state(); p = 0; absent = 0 }
     }
#endif

#ifdef BACKUP
  :: d_step {
       wipe_count < WIPES ->
       copy_state(validator[i].backup, STATE(i));
       reduce_state()
     }
#endif

  :: atomic {
       validator[i].awaited_nonce != 0 ->
       select (p : 1 .. PROPOSALS);
       d_step {
         if
         :: COMMITS_NONCE(p, validator[i].awaited_nonce) -> recover(i, p); reduce_state()
         :: else
         fi;
         p = 0
       }
     }
#endif
  od
}

/* Chooses the tree. Parents ascend with the index, which lists every shape breadth first. */
init {
  byte p, choice;
  atomic {
    view[GENESIS] = 0;
    certified = 1 << GENESIS;
    for (p : 1 .. PROPOSALS) {
      select (choice : parent[p - 1] .. p - 1);
      parent[p] = choice;
      height[p] = height[choice] + 1;
      ancestors[p] = ancestors[choice] | 1 << (p - 1);
      select (choice : nonce_count[parent[p]] .. WIPES);
      nonce_count[p] = choice
    }
    choice = 0;
    for (p : 0 .. CORRECT_COUNT - 1) {
      run Validator(p)
    }
#ifdef CRASHES
    run Disk()
#endif
  }
}
