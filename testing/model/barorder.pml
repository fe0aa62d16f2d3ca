/*
 * Can a bar or unbar that was held up undo a later one, or hand a volume over after a later unbar?
 *
 * Two changes of one server name the version that its operator saw at the outset. Each runs at any pace, and may stop
 * for good. A reservation needs KEEPERS nodes, and a fresh read or a success may miss one fewer than that. Gossip copies
 * any entry at any time. One volume names the server, and its cell decides each request as of one moment.
 * bar.pml has the members' side.
 */
#ifndef NODES
#define NODES 3
#endif
#ifndef KEEPERS
#define KEEPERS 2
#endif
#define MOST (NODES - KEEPERS + 1)

/* An entry is twice its version, plus 1 for an unbar. The greater entry wins. */
#define BARRED(entry) (((entry) & 1) == 0)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte entry[NODES], reserved[NODES];
byte named, epoch;
byte confirmed;                    /* the entry of a change that has succeeded */
bool unbarred;                     /* the unbar has succeeded */

#define STANDS ((seen & 1) == kind)
#ifdef NO_VERSION
#define WANTED true
#else
#define WANTED (STANDS || seen == named)
#endif

/* Visits any of the nodes in turn, each in a step of its own, and stops for good if they are too few. */
#define ON_NODES(least, action) \
  do \
  :: atomic { n < NODES -> action; count++; n++ } \
  :: atomic { n < NODES && count + NODES - n > (least) -> n++ } \
  :: atomic { n == NODES -> n = 0; count = 0; break } \
  od
#define MERGE seen = MAX(seen, entry[n]); rival = MAX(rival, reserved[n])

/* Kind 0 is the bar, and 1 the unbar. */
proctype change(bit kind) {
  byte seen = named, rival, version, keepers, listed, n, count;
  bool informed;

  if
  :: ON_NODES(MOST, MERGE); informed = true
  :: ON_NODES(1, MERGE)
  fi;
  atomic {
    WANTED;
    version = MAX(seen / 2, rival) + 1;
    if
    :: kind == 0 -> version = version + 4   /* its clock, or its lead over counted changes */
    :: else
    fi
  }
  ON_NODES(KEEPERS, reserved[n] = MAX(reserved[n], version); keepers = keepers | 1 << n);
#ifndef NO_SECOND_CHECK
  do
  :: atomic { n < NODES -> if :: keepers >> n & 1 -> MERGE :: else fi; n++ }
  :: atomic { n == NODES -> n = 0; keepers = 0; break }
  od;
  WANTED;
#endif
  ON_NODES(MOST,
    entry[n] = MAX(entry[n], 2 * version + kind); seen = MAX(seen, entry[n]));

  STANDS;
  listed = epoch;
  if
  :: kind == 0 ->
#ifdef HAND_OVER_ON_ANY_WORD
     ON_NODES(1, MERGE);
#else
     ON_NODES(KEEPERS, MERGE);
#endif
     STANDS;
     atomic { if :: listed == epoch -> epoch++; assert(!unbarred) :: else fi; listed = 0 }
  :: else ->
#ifndef UNBAR_KEEPS_EPOCHS
     atomic { if :: listed == epoch -> epoch++ :: else fi; listed = 0 }
#else
     skip
#endif
  fi;

  ON_NODES(MOST, MERGE);
  atomic {
#ifdef RIVALS_ARE_IGNORED
    informed && STANDS;
#else
    informed && STANDS && rival <= MAX(version, seen / 2);
#endif
    confirmed = MAX(confirmed, 2 * version + kind);
    unbarred = unbarred || kind == 1;
#ifdef NEVER_UNBARS
    assert(kind == 0)
#endif
  }
}

init {
  byte from, to;
  atomic {
    select(named : 2 .. 3);
    for (from : 0 .. NODES - 1) { entry[from] = named }
    from = 0;
    run change(0); run change(1)
  }
  do
  :: atomic {
       select(from : 0 .. NODES - 1);
       assert(confirmed == 0 || entry[from] <= confirmed);
       select(to : 0 .. NODES - 1);
       if
       :: entry[to] = MAX(entry[to], entry[from])
       :: reserved[to] = MAX(reserved[to], reserved[from])
       fi;
       from = 0; to = 0
     }
  od
}
