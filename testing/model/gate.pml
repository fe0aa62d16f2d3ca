/*
 * The gate between hosts and a primary's driver (Turns, Passage and Sleeps).
 *
 * Connections are numbered as they were accepted. The network may hold any part of a request for any time, and the
 * driver may do the same with a write that it has. The machine may be suspended, which stops its monotonic clock.
 *
 * 1. No write lands once a later connection has been served.
 * 2. No request is admitted once the mirror may serve.
 * 3. With PAUSES, all clocks may stand still, which breaks 2. Even so, no read that arrives once the mirror may serve is
 *    answered. Each waits for the echo of a later beat, and reads share those.
 */
#ifndef CONNECTIONS
#define CONNECTIONS 3
#endif
#ifndef TIME
#define TIME 4
#endif
#define LEASE 2

byte newest, writer, unanswered;  /* the fields of Turns */
byte inDriver[CONNECTIONS + 1];   /* writes that have not landed */
byte landed[CONNECTIONS + 1];     /* writes whose answers the gate has not read */
byte served;                      /* the latest connection of which the driver has had a request */

#ifdef PAUSES
#define BOOT monotonic
#else
#define BOOT now
#endif

byte wanted, called, confirmed;   /* the fields of Turns */
bool calling, callEchoed;         /* whether the last call's beat, or its echo, is on its way */
bool tookOver;

byte now = 1, monotonic = 1;      /* true time, and the clock that leases go by */
byte slept, woke;                 /* the fields of Sleeps */
byte lease, promise;              /* by the monotonic clock, and by true time */
byte beat;                        /* when the beat whose echo is on its way was sent */

#ifdef OLD_LEASE_AFTER_SLEEP
#define HOLDS (monotonic < lease)
#else
#define HOLDS (monotonic < lease && lease > woke + LEASE)
#endif

#ifdef EARLIER_WRITES_ARE_NOT_AWAITED
#define CLEAR(n) true
#else
#define CLEAR(n) (writer == 0 || writer >= n)
#endif

inline noticeSleep() {
#ifndef SLEEP_IS_NOT_NOTICED
  if
  :: BOOT - monotonic > slept ->
    slept = BOOT - monotonic; woke = monotonic;
#ifdef OLD_LEASE_AFTER_SLEEP
    lease = 0
#endif
  :: else
  fi
#else
  skip
#endif
}

active [CONNECTIONS] proctype connection() {
  byte n = _pid + 1, requests;
  bool writes, admitted, late;
  byte call;
  do
  :: atomic {
      requests < 2 -> requests++;
      if :: writes = true :: writes = false fi;
#ifdef PAUSES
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
    do
    :: atomic {
        CLEAR(n) -> noticeSleep();
#ifdef LEASE_IS_CHECKED_ONCE
        admitted = HOLDS || requests > 1;
#else
        admitted = HOLDS;
#endif
        if
        :: admitted ->
#ifndef PAUSES
          assert(now < promise);
#endif
#ifdef TURN_IS_CHECKED_AT_THE_FIRST_BYTE
          admitted = !writes || n >= newest;
#endif
          break
        :: else
        fi
      }
    od;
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
#ifndef PAUSES
      writes = false
#endif
    }
#ifdef PAUSES
#ifndef READS_TRUST_THE_LEASE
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

active proctype clocksAndBeats() {
  byte echoed;
  do
  :: atomic { now < TIME -> now++; monotonic++ }
  :: atomic { now < TIME -> now++ } /* suspended */
  :: atomic { beat == 0 && !tookOver -> beat = monotonic; promise = now + LEASE }
  :: atomic { beat != 0 -> echoed = beat + LEASE; beat = 0 }
  :: lease = echoed /* The supervisor repeats its last lease at each renewal. */
#ifdef PAUSES
  :: atomic { confirmed == called && called < wanted -> called++; calling = true }
  :: atomic { calling && !tookOver -> calling = false; callEchoed = true; promise = now + LEASE }
  :: atomic { callEchoed -> callEchoed = false; confirmed = called }
  :: atomic { now >= promise -> tookOver = true }
#endif
  od
}
