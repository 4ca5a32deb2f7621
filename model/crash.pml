/*
 * The disk and the SyncQueue of validator 0, which may lose power any number of times. It then
 * resumes from its intact disk at once: a stall and witnesses, which Recovery also waits for,
 * only remove behaviours. Included by engine.pml.
 */

#if WIPES > 0
#error "CRASHES requires WIPES to be 0"
#endif

EngineState disk_state;
byte queued_votes; /* bit p is set while the vote for p waits for a sync */
byte queued_commit_votes;
byte queued_lock[ANSWER_COUNT] = NONE; /* by view, the lock of the answer that waits for a sync */
hidden byte slot;

#ifdef BUG_VOTE_BEFORE_SYNC
#define QUEUES_VOTES(i) false
#else
#define QUEUES_VOTES(i) (i == 0)
#endif

#ifdef BUG_ANSWER_BEFORE_SYNC
#define QUEUES_ANSWERS(i) false
#else
#define QUEUES_ANSWERS(i) (i == 0)
#endif

inline send_vote(i, p) {
  if
  :: QUEUES_VOTES(i) -> queued_votes = queued_votes | 1 << p
  :: else -> release_vote(i, p)
  fi
}

inline send_commit_vote(i, p) {
  if
  :: QUEUES_VOTES(i) -> queued_commit_votes = queued_commit_votes | 1 << p
  :: else -> release_commit_vote(i, p)
  fi
}

inline send_answer(i, index) {
  if
  :: QUEUES_ANSWERS(i) -> queued_lock[index] = STATE(i).lock
  :: else -> release_answer(i, index, STATE(i).lock)
  fi
}

inline clear_queue() {
  queued_votes = 0;
  queued_commit_votes = 0;
  for (slot : 0 .. ANSWER_COUNT - 1) {
    queued_lock[slot] = NONE
  }
}

proctype Disk() {
end:
  do
  /* A sync, and the release of everything that waited for it. */
  :: d_step {
       copy_state(disk_state, STATE(0));
       for (slot : 0 .. ANSWER_COUNT - 1) {
         release_answer(0, slot, queued_lock[slot])
       }
       for (slot : 1 .. PROPOSALS) {
         if
         :: queued_votes >> slot & 1 -> release_vote(0, slot)
         :: else
         fi;
         if
         :: queued_commit_votes >> slot & 1 -> release_commit_vote(0, slot)
         :: else
         fi
       }
       clear_queue();
       reduce_state()
     }

  /* A power loss. */
  :: d_step {
       copy_state(STATE(0), disk_state);
       clear_queue();
       reduce_state()
     }
  od
}
