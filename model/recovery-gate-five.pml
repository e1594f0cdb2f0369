/* The recovery gate of five controllers, which also opens without one peer's report.

   Controller 0 leads in term 1, and those from FIRST_CANDIDATE_ID on may be candidates in term 2. Those
   from 1 to LAST_ROLLED_BACK_ID may each return once with their initial disk. A log has at most one entry,
   which is the term that created it. Votes and acknowledgements are sets of controllers at their
   receiver, so they outlive their sender's disk. recovery-gate.pml covers longer logs and more terms.

   Each WITHOUT_* macro removes one guard. */

#define NODE_COUNT 5
#define NONE 7
#define BIT(i) (1 << (i))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))

mtype = { FOLLOWER, CANDIDATE, LEADER };

typedef Controller {
  byte term = 1;
  byte voted_for = NONE;
  byte entry;

  mtype role = FOLLOWER;
  byte voters;
  byte confirmed_voters;
  byte acknowledgers;

  bit closed;
  byte reporters;
  byte follower_count[3];          /* the reporters with an open gate, by their lowest accepted term */
  byte reported_leader_term;
  byte reported_leader_entry;
  byte floor_term;
  byte floor_entry
};

Controller nodes[NODE_COUNT];
bit has_second_leader;
byte committed;
hidden byte cursor;

#define N nodes[n]
#define P nodes[p]
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef WITHOUT_VOTE_CONFIRMATION
#define IS_ELECTED (COUNT(N.voters) == 2)
#else
#define IS_ELECTED (COUNT(N.confirmed_voters) == 2)
#endif

#ifdef WITHOUT_MAJORITY_BEFORE_CONFIRMATION
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM (COUNT(N.voters) == 2)
#endif

#ifdef WITHOUT_OPEN_REPORTERS
#define IS_COUNTED true
#else
#define IS_COUNTED (!N.closed)
#endif

#if defined(WITHOUT_LEADER_REPORT)
#define HAS_LEADER_OF_MAJORITY (P.follower_count[1] + P.follower_count[2] >= 3)
#elif defined(WITHOUT_MAJORITY_OF_REPORTS)
#define HAS_LEADER_OF_MAJORITY (P.follower_count[P.reported_leader_term] >= 2)
#else
#define HAS_LEADER_OF_MAJORITY (P.follower_count[P.reported_leader_term] >= 3)
#endif

inline become_follower(new_term) {
  P.voted_for = (new_term == P.term -> P.voted_for : NONE);
  P.term = new_term; P.role = FOLLOWER; P.voters = 0; P.confirmed_voters = 0; P.acknowledgers = 0
}

inline open_gate() {
  P.closed = 0; P.reporters = 0; P.follower_count[1] = 0; P.follower_count[2] = 0;
  P.reported_leader_term = 0; P.reported_leader_entry = 0
}

/* A leader has the entry that was committed up to its term. */
inline check_leaders() {
  for (cursor : 0 .. NODE_COUNT - 1) {
    assert(nodes[cursor].role != LEADER || committed == 0 || nodes[cursor].term < committed
           || nodes[cursor].entry == committed)
  }
  skip
}

proctype run_controller(byte n) {
end:
  do
  :: d_step { n >= FIRST_CANDIDATE_ID && N.term == 1 -> N.term = 2; N.role = CANDIDATE; N.voted_for = n }
  :: d_step { N.role == CANDIDATE && IS_ELECTED ->
       assert(!has_second_leader);
       has_second_leader = 1; N.role = LEADER; N.voters = 0; N.confirmed_voters = 0; check_leaders() }
  :: d_step { N.role == LEADER && N.entry == 0 -> N.entry = N.term }
  :: d_step { N.role == LEADER && N.entry == N.term && COUNT(N.acknowledgers) >= 2 ->
       assert(committed == 0 || committed == N.entry);
       committed = N.entry; check_leaders() }
  od
}

/* The messages from controller n to its peer p. */
proctype run_link(byte n; byte p) {
end:
  do
  :: d_step { /* A vote request. */
       N.role == CANDIDATE && COUNT(N.voters) < 2 && !(N.voters & BIT(p))
       && !P.closed && N.term > P.floor_term && N.entry >= P.floor_entry ->
       if :: N.term > P.term -> become_follower(N.term) :: else fi;
       if
       :: P.voted_for == NONE && N.entry >= P.entry -> P.voted_for = n; N.voters = N.voters | BIT(p)
       :: else
       fi }
  :: d_step { /* A vote's confirmation. */
       N.role == CANDIDATE && MAY_CONFIRM && (N.voters & BIT(p)) && P.voted_for == n ->
       N.confirmed_voters = N.confirmed_voters | BIT(p) }
  :: d_step { /* An append or a heartbeat. */
       N.role == LEADER && N.term >= P.term && !P.closed && N.term >= P.floor_term ->
       become_follower(N.term);
       if
       :: N.entry != 0 -> P.entry = N.entry; N.acknowledgers = N.acknowledgers | BIT(p)
       :: else
       fi }
  :: d_step { /* A report for p's gate. */
       P.closed && !(P.reporters & BIT(n)) ->
       P.reporters = P.reporters | BIT(n);
       P.floor_term = MAX(P.floor_term, N.term); P.floor_entry = MAX(P.floor_entry, N.entry);
       if :: IS_COUNTED -> P.follower_count[MAX(N.term, N.floor_term)]++ :: else fi;
       if
       :: N.role == LEADER -> P.reported_leader_term = N.term; P.reported_leader_entry = N.entry
       :: else
       fi;
       if
       :: COUNT(P.reporters) == NODE_COUNT - 1 -> open_gate()
       :: COUNT(P.reporters) < NODE_COUNT - 1 && HAS_LEADER_OF_MAJORITY ->
          P.floor_entry = (P.reported_leader_term != 0 -> P.reported_leader_entry : P.floor_entry);
          P.floor_term = (P.reported_leader_term != 0 -> P.reported_leader_term : P.floor_term);
          open_gate()
       :: else
       fi }
  od
}

proctype replace_disk(byte p) {
  d_step { become_follower(1); P.voted_for = NONE; P.entry = 0; P.closed = 1 }
}

init {
  atomic {
    byte id, distance;
    nodes[0].role = LEADER;
    for (id : 0 .. NODE_COUNT - 1) {
      run run_controller(id);
      for (distance : 1 .. NODE_COUNT - 1) { run run_link(id, (id + distance) % NODE_COUNT) }
    }
    for (id : 1 .. LAST_ROLLED_BACK_ID) { run replace_disk(id) }
  }
}
