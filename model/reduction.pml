/*
 * Maps equivalent states to one, after every step. It removes no behaviour. Included by engine.pml.
 */

hidden byte position, swapped;

inline swap_bytes(first, second) {
  swapped = first;
  first = second;
  second = swapped
}

inline swap_states(first, second) {
  swap_bytes(first.current_view, second.current_view);
  swap_bytes(first.last_voted, second.last_voted);
  swap_bytes(first.lock, second.lock)
}

/* Any key is sound, because the validators are interchangeable. */
#define SORT_KEY(i) \
  (((((validator[i].awaited_nonce * 8 + STATE(i).current_view) * 8 + STATE(i).last_voted) * 256 + \
  validator[i].votes) * 64 + STATE(i).lock) * 64 + validator[i].answered_lock[0] % 64)

inline sort_pair(first, second) {
  if
  :: SORT_KEY(first) > SORT_KEY(second) ->
     swap_states(STATE(first), STATE(second));
     swap_states(validator[first].backup, validator[second].backup);
     swap_bytes(validator[first].awaited_nonce, validator[second].awaited_nonce);
#ifdef RIVALS
     swap_bytes(validator[first].has_rival, validator[second].has_rival);
     swap_bytes(validator[first].is_earlier, validator[second].is_earlier);
     swap_bytes(validator[first].rival_awaited_nonce, validator[second].rival_awaited_nonce);
#endif
     swap_bytes(validator[first].votes, validator[second].votes);
     swap_bytes(validator[first].commit_votes, validator[second].commit_votes);
     for (position : 0 .. ANSWER_COUNT - 1) {
       swap_bytes(validator[first].answered_lock[position],
                  validator[second].answered_lock[position])
     }
  :: else
  fi
}

/* Clears the values that no later step reads. */
inline clear_dead_values(i) {
#ifndef BUG_VOTE_IN_OLD_VIEW
  if
  :: view[STATE(i).last_voted] < STATE(i).current_view -> STATE(i).last_voted = GENESIS
  :: else
  fi;
#endif
#ifndef RIVALS
  if
  :: wipe_count == WIPES ->
     validator[i].backup.current_view = 0;
     validator[i].backup.last_voted = GENESIS;
     validator[i].backup.lock = 0
  :: else
  fi;
#endif
#ifndef ROLLBACKS
  if
  :: wipe_count == WIPES && STATE(i).current_view == VIEWS - 1 && IS_RECOVERED(i) ->
     STATE(i).lock = 0
  :: else
  fi
#endif
}

inline reduce_state() {
  for (position : 0 .. CORRECT_COUNT - 1) {
    clear_dead_values(position)
  }
#ifndef CRASHES
  sort_pair(0, 1);
  sort_pair(1, 2);
  sort_pair(0, 1);
#ifdef NO_LIAR
  sort_pair(2, 3);
  sort_pair(1, 2);
  sort_pair(0, 1)
#endif
#else
  sort_pair(1, 2)
#endif
}
