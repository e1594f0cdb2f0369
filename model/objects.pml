/* The life cycle of objects: upload, commit, compaction, unlinking, deletion and the orphan scan.

   Each of two writer epochs creates two objects in sequence. A put may land long after its writer
   timed out, and a commit may be applied late and more than once. An object is either a flush or the
   compaction of one other object.

   Each WITHOUT_* macro removes one guard. */

#define EPOCH_COUNT 2
#define OBJECT_COUNT 4
#define EPOCH_OF(o) (o / 2)
#define SEQUENCE_OF(o) (o % 2)
#define NONE 15

mtype = { UNUSED, PUTTING, WRITTEN, SUBMITTED, ABANDONED };

mtype progress[OBJECT_COUNT] = UNUSED;
byte input[OBJECT_COUNT] = NONE;
bit stored[OBJECT_COUNT];

/* The controller. */
byte epoch_count;
bit revoked[EPOCH_COUNT];
byte commit_boundary[EPOCH_COUNT];
bit referenced[OBJECT_COUNT];
bit dead[OBJECT_COUNT];

/* Deletions that a broker has decided on, and that take effect at any later time. */
bit deletion_pending[OBJECT_COUNT];

hidden byte cursor;

#define IS_SAFE(o) (!referenced[o] || stored[o])
#define CHOOSE_INPUT(i) :: d_step { CAN_START && referenced[i] -> input[o] = i; progress[o] = PUTTING }

/* A writer commits its objects in order, and waits for one result before the next commit. */
#define CAN_START (progress[o] == UNUSED && EPOCH_OF(o) < epoch_count && (SEQUENCE_OF(o) == 0 \
  || progress[o - 1] == ABANDONED || commit_boundary[EPOCH_OF(o)] > 0))

proctype run_object(byte o) {
end:
  do
  :: d_step { CAN_START -> progress[o] = PUTTING }
  CHOOSE_INPUT(0)
  CHOOSE_INPUT(1)
  CHOOSE_INPUT(2)
  CHOOSE_INPUT(3)
  :: d_step { progress[o] == PUTTING -> stored[o] = 1; progress[o] = WRITTEN }
  :: d_step { progress[o] == PUTTING || progress[o] == WRITTEN -> progress[o] = ABANDONED }
  :: d_step { progress[o] != UNUSED && !stored[o] -> stored[o] = 1 } /* A put that timed out. */
#ifdef WITHOUT_PUT_BEFORE_COMMIT
  :: d_step { progress[o] == PUTTING -> progress[o] = SUBMITTED }
#endif
  :: d_step { progress[o] == WRITTEN -> progress[o] = SUBMITTED }
  :: d_step { /* The controller applies the commit. */
       progress[o] == SUBMITTED
#ifndef WITHOUT_EPOCH_CHECK
         && !revoked[EPOCH_OF(o)]
#endif
#ifndef WITHOUT_REPETITION_CHECK
         && SEQUENCE_OF(o) >= commit_boundary[EPOCH_OF(o)]
#endif
       ->
       commit_boundary[EPOCH_OF(o)] = SEQUENCE_OF(o) + 1;
       if
       :: input[o] == NONE -> referenced[o] = 1
       :: input[o] != NONE && referenced[input[o]] ->
          referenced[o] = 1; referenced[input[o]] = 0; dead[input[o]] = 1
       :: else -> dead[o] = 1
       fi }
  :: d_step { referenced[o] -> referenced[o] = 0; dead[o] = 1 } /* Retention. */
  :: d_step { dead[o] -> deletion_pending[o] = 1 }
  :: d_step { dead[o] && deletion_pending[o] && !stored[o] -> dead[o] = 0 }
  :: d_step { deletion_pending[o] -> stored[o] = 0 }
  od
}

proctype run_controller() {
end:
  do
  :: d_step { epoch_count < EPOCH_COUNT -> epoch_count++ }
  :: d_step { epoch_count > 0 -> revoked[0] = 1 }
  :: d_step { epoch_count > 1 -> revoked[1] = 1 }
  :: d_step { /* The orphan scan's snapshot. The listing and the deletions follow at any time. */
       for (cursor : 0 .. OBJECT_COUNT - 1) {
         if
         :: !referenced[cursor] && !dead[cursor]
#ifndef WITHOUT_COMMIT_BOUNDARY
#ifdef WITHOUT_LAST_EPOCH
              && (EPOCH_OF(cursor) >= epoch_count || revoked[EPOCH_OF(cursor)]
#else
              && EPOCH_OF(cursor) < epoch_count && (revoked[EPOCH_OF(cursor)]
#endif
                  || SEQUENCE_OF(cursor) < commit_boundary[EPOCH_OF(cursor)])
#endif
            -> deletion_pending[cursor] = 1
         :: else
         fi
       }
       skip }
  od
}

init {
  atomic {
    byte id;
    for (id : 0 .. OBJECT_COUNT - 1) { run run_object(id) }
    run run_controller()
  }
end:
  d_step { !(IS_SAFE(0) && IS_SAFE(1) && IS_SAFE(2) && IS_SAFE(3)) -> assert(false) }
}
