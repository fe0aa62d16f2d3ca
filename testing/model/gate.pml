/*
 * The gate between hosts and a primary's driver (Turns and Passage).
 *
 * Connections are numbered as they were accepted. The network may hold any part of a request for any time, and the
 * driver may do the same with a write that it has. There is no clock, and the mirror may take over at any time.
 *
 * 1. No write lands once a later connection has been served.
 * 2. With READS, no read that arrives once the mirror has taken over is answered. Each waits for the answer to a later
 *    call, which is a beat or a question of Words, and reads share those.
 */
#ifndef CONNECTIONS
#define CONNECTIONS 3
#endif

byte newest, writer, unanswered;  /* the fields of Turns */
byte inDriver[CONNECTIONS + 1];   /* writes that have not landed */
byte landed[CONNECTIONS + 1];     /* writes whose answers the gate has not read */
byte served;                      /* the latest connection of which the driver has had a request */

byte wanted, called, confirmed;   /* the fields of Turns */
bool calling, callEchoed;         /* whether the last call's beat, or its echo, is on its way */
bool tookOver;

#ifdef EARLIER_WRITES_ARE_NOT_AWAITED
#define CLEAR(n) true
#else
#define CLEAR(n) (writer == 0 || writer >= n)
#endif

active [CONNECTIONS] proctype connection() {
  byte n = _pid + 1, requests;
  bool writes, admitted, late;
  byte call;
  do
  :: atomic {
      requests < 2 -> requests++;
      if :: writes = true :: writes = false fi;
#ifdef READS
      late = tookOver;
#ifdef JOINS_THE_CALL_UNDER_WAY
      call = (confirmed < called -> called : called + 1);
#else
      call = called + 1;
#endif
      wanted = (call > wanted -> call : wanted);
#endif
#ifdef A_READ_ENDS_NO_TURN
      newest = (writes && n > newest -> n : newest)
#else
      newest = (n > newest -> n : newest)
#endif
    }
    atomic {
      CLEAR(n) ->
#ifdef TURN_IS_CHECKED_AT_THE_FIRST_BYTE
      admitted = !writes || n >= newest
#else
      admitted = true
#endif
    }
    /* The rest of a write may come much later. */
    atomic {
#if !defined(TURN_IS_CHECKED_AT_THE_FIRST_BYTE) && !defined(EARLIER_CONNECTION_STILL_WRITES)
      admitted = !writes || n >= newest;
#endif
      if
      :: !admitted -> break
      :: admitted && writes -> writer = n; unanswered++; inDriver[n]++
      :: else
      fi;
      served = (n > served -> n : served);
      admitted = false;
#ifndef READS
      writes = false
#endif
    }
#ifdef READS
#ifndef READS_DO_NOT_WAIT
end:
    writes || confirmed >= call;
#endif
    assert(writes || !late)
#endif
  :: break /* The host has gone. */
  od;
#ifdef A_HOST_THAT_GOES_LEAVES_NO_WRITES
  atomic { if :: writer == n -> writer = 0; unanswered = 0 :: else fi }
#endif
}

active [CONNECTIONS] proctype driver() {
  byte n = _pid - CONNECTIONS + 1;
end:
  do
  :: atomic { inDriver[n] > 0 -> assert(served <= n); inDriver[n]--; landed[n]++ }
  :: atomic {
      landed[n] > 0 -> landed[n]--;
      if
      :: writer == n ->
        unanswered--;
#ifdef ONE_ANSWER_ENDS_THE_WAIT
        unanswered = 0;
#endif
        writer = (unanswered == 0 -> 0 : n)
      :: else
      fi
    }
  od
}

#ifdef READS
active proctype beats() {
end:
  do
  :: atomic { confirmed == called && called < wanted -> called++; calling = true }
  :: atomic { calling && !tookOver -> calling = false; callEchoed = true }
#ifdef AN_EARLIER_WORD_COUNTS
  :: atomic { calling && confirmed > 0 -> calling = false; callEchoed = true }
#endif
  :: atomic { callEchoed -> callEchoed = false; confirmed = called }
  :: tookOver = true
  od
}
#endif
