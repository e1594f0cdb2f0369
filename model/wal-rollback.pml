/* Any number of a WAL's three replicas return with an older or an empty disk. See
   docs/internals/formats.md#replicas. replicated-wal.pml has the fence, the rings and damaged frames.

   A replica stores frames in order, each with a marker that has the positions which the replicas had
   confirmed when the writer sent that frame. The writer then fails, any replicas restart, and a
   recoverer reads all three. An operator may have declared any of them lost, rightly or not. The
   recoverer reads those only if fewer than two others exist.

   Properties
     1. With at most one faulty or declared replica, the recoverer finds every confirmed frame.
     2. An end before a confirmed frame is stored as unverified.
     3. Such an end needs the vote of an old disk that no surviving marker contradicts.
     4. With at most one empty disk and no old one, it finds every confirmed frame after any
        declarations.

   Each WITHOUT_* macro removes one guard. */

#define MAX(first, second) (first > second -> first : second)
#define MIN(first, second) (first < second -> first : second)
#define QUORUM_END MAX(MIN(confirmed[0], confirmed[1]), MIN(MAX(confirmed[0], confirmed[1]), confirmed[2]))
#define PROGRESS(holder, id) marker_progress[3 * stored[holder] + id]
#define KNOWN_PROGRESS(id) MAX(MAX(PROGRESS(0, id), PROGRESS(1, id)), PROGRESS(2, id))

byte sent_count, stored[3], confirmed[3];

/* Row N is the marker that covers N frames. */
byte marker_progress[3 * (FRAME_COUNT + 1)];
bit restarted[3], reverted[3], lost[3], declared[3];

inline advance_replica(id) {
  if
  :: stored[id] < sent_count -> stored[id]++
  :: confirmed[id] < stored[id] -> confirmed[id]++
  fi
}

init {
  byte id, fault_count, empty_count, old_count, remaining_count, trusted_count, vote_count, end_position;
  bit has_consistent_old_disk, unverified;
  do
  :: d_step { sent_count < FRAME_COUNT -> sent_count++;
#ifdef WITHOUT_CONFIRMED_PROGRESS
       marker_progress[3 * sent_count] = sent_count;
       marker_progress[3 * sent_count + 1] = sent_count;
#else
       marker_progress[3 * sent_count] = confirmed[0];
       marker_progress[3 * sent_count + 1] = confirmed[1];
#endif
       marker_progress[3 * sent_count + 2] = confirmed[2] }
  :: atomic { advance_replica(0) }
  :: atomic { advance_replica(1) }
  :: atomic { advance_replica(2) }
  :: break
  od;
  atomic {
    for (id : 0 .. 2) {
      if
      :: skip
      :: restarted[id] = 1
      :: lost[id] = 1; stored[id] = 0; empty_count++
      :: stored[id] > 0 -> restarted[id] = 1; reverted[id] = 1; old_count++;
         do :: stored[id] > 1 -> stored[id]-- :: stored[id]--; break od
      fi;
      if :: declared[id] = 1 :: skip fi;
      fault_count = fault_count + (lost[id] || reverted[id] || declared[id]);
      remaining_count = remaining_count + (!lost[id] && !declared[id])
    }
    for (id : 0 .. 2) {
      if
#ifdef WITHOUT_RETURNED_REPLICAS
      :: declared[id] -> lost[id] = 1; stored[id] = 0
#else
      :: declared[id] && remaining_count >= 2 -> lost[id] = 1; stored[id] = 0
#endif
      :: else
      fi
    }
    end_position = MAX(MAX(stored[0], stored[1]), stored[2]);
    for (id : 0 .. 2) {
      if
      :: lost[id]
#ifndef WITHOUT_PROGRESS_CHECK
      :: !lost[id] && restarted[id] && stored[id] < KNOWN_PROGRESS(id)
#endif
      :: else ->
         vote_count++;
         trusted_count = trusted_count + !restarted[id];
         has_consistent_old_disk = has_consistent_old_disk || (reverted[id] && stored[id] >= KNOWN_PROGRESS(id))
      fi
    }
#ifndef WITHOUT_UNVERIFIED_END
    unverified = trusted_count < 2;
#endif
    assert(fault_count > 1 || (vote_count >= 2 && end_position >= QUORUM_END)); /* Property 1 */
    assert(old_count > 0 || empty_count > 1 || (vote_count >= 2 && end_position >= QUORUM_END)); /* Property 4 */
    if
    :: vote_count >= 2 && end_position < QUORUM_END ->
       assert(unverified); /* Property 2 */
       assert(has_consistent_old_disk) /* Property 3 */
    :: else
    fi
  }
}
