/*
 * The gate between hosts and a primary's driver (Turns, Passage and Sleeps).
 *
 * Connections are numbered as they were accepted. The network may hold any part of a request for any time, and the
 * driver may do the same with a write that it has. The machine may be suspended, which stops its monotonic clock.
 *
 * 1. No write lands once a later connection has been served.
 * 2. No request is admitted once the mirror may serve.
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

byte now = 1, monotonic = 1;      /* true time, which is also the boot clock, and the clock that leases go by */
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
  :: now - monotonic > slept ->
    slept = now - monotonic; woke = monotonic;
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
  bool writes, admitted;
  do
  :: atomic {
      requests < 2 -> requests++;
      if :: writes = true :: writes = false fi;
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
          assert(now < promise);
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
      admitted = false; writes = false
    }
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
  :: atomic { beat == 0 -> beat = monotonic; promise = now + LEASE }
  :: atomic { beat != 0 -> echoed = beat + LEASE; beat = 0 }
  :: lease = echoed /* The supervisor repeats its last lease at each renewal. */
  od
}
