/* The claims on one mirror volume, with writes that arrive after any delay.

   The former leader writes FRAME_COUNT frames. It may repeat each write after a timeout, so a second
   instance of that write stays in flight. Its successor has an older disk with any prefix of these
   frames, and starts at any time. The property: once the successor has written its own first frame,
   no frame of the former leader replaces it.

   Each WITHOUT_* macro removes one guard. */

#define NONE 255
#define FORMER 1
#define SUCCESSOR 2

byte frames[FRAME_COUNT];
byte claims[FRAME_COUNT] = NONE;    /* the claimed position */
byte takeover = NONE;

#ifdef WITHOUT_CLAIM_PER_POSITION
#define CLAIM(position) claims[0]
#else
#define CLAIM(position) claims[position]
#endif

inline write_former_frame(position) {
  d_step { assert(frames[position] != SUCCESSOR); frames[position] = FORMER }
}

proctype deliver_claim(byte position) { CLAIM(position) = position }

proctype deliver_frame(byte position) { write_former_frame(position) }

active proctype run_former_leader() {
  byte position;
  for (position : 0 .. FRAME_COUNT - 1) {
    run deliver_claim(position);
    CLAIM(position) = position;
#ifndef WITHOUT_TAKEOVER_READ
    takeover == NONE || takeover < position;
#endif
    run deliver_frame(position);
    write_former_frame(position)
  }
}

active proctype run_successor() {
  byte position;
  select (position : 0 .. FRAME_COUNT - 1);
  position == 0 || frames[position - 1] == FORMER;
  takeover = position;
  frames[position] == 0;
#ifndef WITHOUT_CLAIM_READ
  CLAIM(position) == NONE || CLAIM(position) < position;
#endif
  frames[position] = SUCCESSOR
}
