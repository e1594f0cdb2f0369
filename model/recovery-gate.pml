/* Raft on three controllers with the recovery gate. Controller 0 may restart once with an earlier
   term, no vote and any prefix of its log, which includes an empty disk. MAX_RESTARTS more restarts of
   any controller keep its disk.

   A granted vote or an acknowledgement is recorded by its receiver at once and used after any
   delay, so it outlives its sender's disk. An entry is the term that created it.

   Each WITHOUT_* macro removes one guard. */

#define NODE_COUNT 3
#define LOG_SIZE 2
#define NONE 15

mtype = { FOLLOWER, CANDIDATE, LEADER };

typedef Controller {
  byte term;
  byte voted_for = NONE;
  byte log[LOG_SIZE];
  byte log_size;

  mtype role = FOLLOWER;
  bit has_vote;                    /* with its own, one vote is a majority */
  byte match_size;                 /* the longest prefix that a follower acknowledged */

  bit awaited[NODE_COUNT];
  byte reported_entry[NODE_COUNT];
  byte floor_term
};

Controller nodes[NODE_COUNT];
bit has_leader[MAX_TERM + 1];
byte committed[LOG_SIZE];
byte commit_term[LOG_SIZE];
byte restart_count;
hidden byte cursor, other;

/* Orders logs by the term and then the index of their last entry. */
#define LAST_ENTRY(i) (nodes[i].log_size == 0 -> 0 : \
  nodes[i].log[nodes[i].log_size - 1] * (LOG_SIZE + 1) + nodes[i].log_size)

#define AWAITED_COUNT(i) (nodes[i].awaited[0] + nodes[i].awaited[1] + nodes[i].awaited[2])
#if defined(WITHOUT_GATE)
#define IS_OPEN(i) true
#elif defined(WITHOUT_BOTH_REPORTS)
#define IS_OPEN(i) (AWAITED_COUNT(i) <= 1)
#else
#define IS_OPEN(i) (AWAITED_COUNT(i) == 0)
#endif

#ifdef WITHOUT_ENTRY_FLOOR
#define REACHES_FLOOR(i, c) true
#else
#define REACHES_FLOOR(i, c) (LAST_ENTRY(c) >= nodes[i].reported_entry[0] \
  && LAST_ENTRY(c) >= nodes[i].reported_entry[1] && LAST_ENTRY(c) >= nodes[i].reported_entry[2])
#endif

#ifdef WITHOUT_VOTE_TERM_FLOOR
#define PERMITS_VOTE(i, c) (IS_OPEN(i) && REACHES_FLOOR(i, c))
#else
#define PERMITS_VOTE(i, c) (IS_OPEN(i) && REACHES_FLOOR(i, c) && nodes[c].term > nodes[i].floor_term)
#endif

#ifdef WITHOUT_LEADER_TERM_FLOOR
#define PERMITS_LEADER(i, t) IS_OPEN(i)
#else
#define PERMITS_LEADER(i, t) (IS_OPEN(i) && t >= nodes[i].floor_term)
#endif

#define N nodes[n]
#define P nodes[p]

inline become_follower(i, new_term) {
  nodes[i].voted_for = (new_term == nodes[i].term -> nodes[i].voted_for : NONE);
  nodes[i].term = new_term;
  nodes[i].role = FOLLOWER; nodes[i].has_vote = 0; nodes[i].match_size = 0
}

inline restart_node(i) {
  become_follower(i, nodes[i].term);
  nodes[i].floor_term = 0;
  for (cursor : 0 .. NODE_COUNT - 1) {
    nodes[i].awaited[cursor] = (cursor != i); nodes[i].reported_entry[cursor] = 0
  }
  skip
}

inline truncate_log(i, size) {
  for (cursor : size .. LOG_SIZE - 1) { nodes[i].log[cursor] = 0 }
  nodes[i].log_size = size
}

/* A leader has every entry that was committed up to its term. */
inline check_leaders() {
  for (other : 0 .. NODE_COUNT - 1) {
    for (cursor : 0 .. LOG_SIZE - 1) {
      assert(nodes[other].role != LEADER || committed[cursor] == 0
             || nodes[other].term < commit_term[cursor] || nodes[other].log[cursor] == committed[cursor])
    }
  }
  skip
}

proctype run_controller(byte n) {
end:
  do
  :: d_step { N.role != LEADER && N.term < MAX_TERM ->
       become_follower(n, N.term + 1); N.role = CANDIDATE; N.voted_for = n }
  :: d_step { N.role == CANDIDATE && N.has_vote ->
       assert(!has_leader[N.term]);
       has_leader[N.term] = 1; N.role = LEADER; check_leaders() }
  :: d_step { N.role == LEADER && N.log_size < LOG_SIZE -> N.log[N.log_size] = N.term; N.log_size++ }
  :: d_step { N.role == LEADER && N.match_size > 0 && N.log[N.match_size - 1] == N.term ->
       for (cursor : 0 .. N.match_size - 1) {
         assert(committed[cursor] == 0 || committed[cursor] == N.log[cursor]);
         commit_term[cursor] = (committed[cursor] == 0 -> N.term : commit_term[cursor]);
         committed[cursor] = N.log[cursor]
       }
       check_leaders() }
  :: d_step { restart_count < MAX_RESTARTS -> restart_count++; restart_node(n) }
  od
}

/* The messages from controller n to its peer p. */
proctype run_link(byte n; byte p) {
end:
  do
  :: d_step { /* A vote request. */
       N.role == CANDIDATE && N.term >= P.term && PERMITS_VOTE(n, n) && PERMITS_VOTE(p, n) ->
       if :: N.term > P.term -> become_follower(p, N.term) :: else fi;
       if
       :: (P.voted_for == NONE || P.voted_for == n) && LAST_ENTRY(n) >= LAST_ENTRY(p) ->
          P.voted_for = n; N.has_vote = 1
       :: else
       fi }
  :: d_step { /* An append of the first entry that p lacks, or a heartbeat. */
       N.role == LEADER && N.term >= P.term && PERMITS_LEADER(p, N.term) ->
       become_follower(p, N.term);
       other = 0;
       do :: other < N.log_size && P.log[other] == N.log[other] -> other++ :: else -> break od;
       if
       :: other < N.log_size -> truncate_log(p, other); P.log[other] = N.log[other]; P.log_size++; other++
       :: else
       fi;
       N.match_size = (other > N.match_size -> other : N.match_size) }
  :: d_step { N.term > P.term -> become_follower(p, N.term) } /* A refusal. */
#ifndef WITHOUT_GATE
  :: d_step { /* A report for p's gate, which keeps the lowest last entry. */
       P.awaited[n] || LAST_ENTRY(n) < P.reported_entry[n] ->
       P.floor_term = (P.awaited[n] && N.term > P.floor_term -> N.term : P.floor_term);
       P.awaited[n] = 0; P.reported_entry[n] = LAST_ENTRY(n) }
#endif
  od
}

proctype replace_disk() {
  byte term, size;
  atomic {
    select (term : 0 .. MAX_TERM);
    select (size : 0 .. LOG_SIZE);
    d_step {
      if
      :: term <= nodes[0].term && size <= nodes[0].log_size
           && (size == 0 || nodes[0].log[size - 1] <= term) ->
         truncate_log(0, size); nodes[0].term = term; nodes[0].voted_for = NONE; restart_node(0)
      :: else
      fi;
      term = 0; size = 0 }
  }
}

init {
  atomic {
    byte id;
    for (id : 0 .. NODE_COUNT - 1) {
      run run_controller(id);
      run run_link(id, (id + 1) % NODE_COUNT);
      run run_link(id, (id + 2) % NODE_COUNT)
    }
    run replace_disk()
  }
}
