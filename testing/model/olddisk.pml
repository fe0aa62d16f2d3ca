/*
 * One old or cloned disk in a cell of seven, with no help from witnesses or partners. Two rivals each
 * collect votes in a slot, and count a reply however old it is. Only one of them may reach a quorum.
 *
 * Node 0 runs as up to two processes at once, each of which may boot from an image of any earlier
 * moment. Slot 0 renews its seat, and slot 1 is voted on with the new one. The other six keep their
 * disks, and vote once in a slot. A reboot of theirs could only raise the quorum, so it is left out.
 */
#define MEMBERS 7
#define MAJORITY 4

/* By slot: whether the disk holds that slot's seat, has voted with it, and has booted since its grant. */
typedef Disk { bool holds[2]; bool voted[2]; bool rebooted[2] }
Disk process[2], image;
bool runs[2], offered;

/* The open slot, and its votes by rival. `weight` is how node 0's best reply counts. */
#define UNWITNESSED 1
#define PROVEN 2
byte slot, others[2], weight[2];

hidden byte i;

#define COPY(to, from) for (i : 0 .. 1) { \
  to.holds[i] = from.holds[i]; to.voted[i] = from.voted[i]; to.rebooted[i] = from.rebooted[i] }

#if defined(UNWITNESSED_COUNT_IN_FULL) || defined(STANDING_VOUCH)
#define NEEDED(rival) MAJORITY
#else
#define NEEDED(rival) (MAJORITY + (weight[rival] == UNWITNESSED))
#endif
#define WON(rival) (others[rival] >= MAJORITY || others[rival] + (weight[rival] > 0) >= NEEDED(rival))

inline boot(p) {
  COPY(process[p], image);
  runs[p] = true;
#ifndef IMAGE_KEEPS_ITS_STANDING
  process[p].rebooted[0] = true;
  process[p].rebooted[1] = process[p].holds[1]
#endif
}

inline offer(p) {
  d_step {
#ifdef SEAT_GRANTED_TWICE
    runs[p] && !process[p].holds[1] ->
#else
    runs[p] && !offered ->
#endif
    offered = true;
    process[p].holds[1] = true
  }
}

inline vote(p, rival) {
  d_step {
    runs[p] && process[p].holds[slot] && !process[p].voted[slot] ->
    process[p].voted[slot] = true;
    i = (process[p].rebooted[slot] -> UNWITNESSED : PROVEN);
    weight[rival] = (i > weight[rival] -> i : weight[rival])
  }
}

#define VOTES(rival) :: vote(0, rival) :: vote(1, rival) :: d_step { others[0] + others[1] < MEMBERS - 1 -> others[rival]++ }

init {
  d_step { runs[0] = true; process[0].holds[0] = true; image.holds[0] = true }
  do
  VOTES(0) VOTES(1)
  :: d_step { slot == 0 && offered && WON(0) -> slot = 1; others[0] = 0; others[1] = 0; weight[0] = 0; weight[1] = 0 }
  :: offer(0) :: offer(1)
#ifdef TRUE_DISK
  :: d_step { COPY(image, process[0]); boot(0); skip }
#else
  :: d_step { COPY(image, process[0]); skip }
  :: d_step { runs[1] -> COPY(image, process[1]); skip }
  :: d_step { boot(0); skip }
  :: d_step { boot(1); skip }
#endif
  :: assert(!(WON(0) && WON(1)))
  od
}
