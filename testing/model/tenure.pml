/*
 * A relay that holds a guest's connection repeats its writes at whichever gate serves next (Session and Tenures).
 *
 * No write lands once a guest that connected later has been served. Each guest gets a tenure at its first connection,
 * and shows it at each later one. A gate knows the newest that it has served, and puts that in the cell before it serves
 * it. gate.pml orders the writes within one gate, and supervisor.pml keeps two gates from serving at once.
 *
 * A failover forgets all but the key, and the next server's clock may be behind. A put may land at any later time.
 *
 * Other designs: NEW_TENURE_AT_EACH_CONNECTION is a guest that reconnects by itself. NO_KEY keeps tenures in memory.
 * CLOCK_ALONE leaves the epoch out. BLIND_PUT has no condition. SERVES_UNRECORDED is a primary that cannot reach
 * Tidepool, and goes on after half a second: that is the known limit.
 *
 * A gate may tell a guest that no later one has written, and the guest then repeats its held write. Any tenure that came
 * from the key or from a relay may have written at an earlier primary. TRUSTS_THE_KEY doubts only the latter.
 *
 * With OLD_PRIMARY, that of epoch 2 serves a guest and notes nothing. Its successor ends all tenures, unless NO_BARRIER.
 */
#define GUESTS 3
#define EPOCHS 3
#define STAMPS 8
#ifdef CLOCK_ALONE
#define FLOOR 0
#else
#define FLOOR (epoch * STAMPS)
#endif
#if defined(SERVES_UNRECORDED) || defined(NO_KEY)
#define isRecorded true
#else
#define isRecorded (recorded >= tenure[_pid])
#endif
#define max(a, b) (a > b -> a : b)

byte epoch = 1, key;
byte issued, newest, recorded, inherited; /* the fields of Tenures */
byte wroteLast, lastWriter;       /* that of Turns, and the truth */
byte putValue[EPOCHS + 1], putExpected[EPOCHS + 1]; /* under way, from the primary of each epoch */
byte tenure[GUESTS], age[GUESTS], connectedIn[GUESTS];
byte guests, lastServed;          /* the truth, in the order of first connections */

active [GUESTS] proctype guest() {
end:
  do
  :: d_step { connectedIn[_pid] != epoch ->
      connectedIn[_pid] = epoch;
      if :: age[_pid] == 0 -> guests++; age[_pid] = guests :: else fi;
#ifdef NEW_TENURE_AT_EACH_CONNECTION
      tenure[_pid] = 0;
#endif
      inherited = max(inherited, tenure[_pid]);
      if :: tenure[_pid] == 0 -> tenure[_pid] = max(issued, FLOOR) + 1 :: else fi;
      issued = max(issued, tenure[_pid]) }
  :: d_step { connectedIn[_pid] == epoch && tenure[_pid] > recorded && putValue[epoch] == 0 ->
      putValue[epoch] = tenure[_pid]; putExpected[epoch] = recorded }
  /* A request is served. Unless a newer tenure was, it may be a write. */
  :: d_step { connectedIn[_pid] == epoch && tenure[_pid] >= newest && isRecorded ->
      assert(age[_pid] >= lastServed); lastServed = age[_pid]; newest = tenure[_pid] }
  :: d_step { connectedIn[_pid] == epoch && tenure[_pid] == newest && isRecorded ->
      lastWriter = age[_pid]; wroteLast = tenure[_pid] }
  :: d_step { connectedIn[_pid] == epoch && tenure[_pid] >= inherited && tenure[_pid] >= wroteLast ->
      assert(age[_pid] >= lastWriter) }
  od
}

#ifdef BLIND_PUT
#define fits(e) true
#else
#define fits(e) (key == putExpected[e])
#endif
#ifdef NO_KEY
#define learn skip
#else
#define learn recorded = key; newest = max(newest, key); issued = max(issued, key)
#endif
#ifdef TRUSTS_THE_KEY
#define INHERITED 0
#else
#define INHERITED newest
#endif
#define land(e) d_step { putValue[e] != 0 -> if :: fits(e) -> key = putValue[e] :: else fi; putValue[e] = 0; putExpected[e] = 0 }

active proctype cell() {
end:
  do
  :: land(1)
  :: land(2)
  :: land(3)
  :: d_step { learn }
  :: d_step { epoch < EPOCHS -> epoch++; issued = 0; newest = 0; recorded = 0; wroteLast = 0; learn;
#ifdef OLD_PRIMARY
      if
      :: epoch == 2 -> guests++; lastServed = guests; lastWriter = guests; epoch++;
#ifndef NO_BARRIER
        issued = FLOOR + 1; newest = issued
#endif
      :: else
      fi;
#endif
      inherited = INHERITED }
  od
}
