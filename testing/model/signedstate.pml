/*
 * A member signs every whole state that it sends to a credential, and one signature makes any other member take that
 * state. Can a caller that keeps them all for ever make a member hold what was not decided, or go back?
 *
 * Three members have cell 0, of two slots. Cell 1 is another of their cluster, and cluster 1 has another key and a cell 0 too.
 * Those two may have decided anything. No member votes for two values in a slot: rogue.pml has the ballots.
 */
#define SLOTS 2
#define NONE 0
#define OUTLINE 3                  /* the record of a state, without its keys and receipts */
#define VOTE(m, s) vote[(m) * SLOTS + (s) - 1]
#define DECIDED(s, v) ((VOTE(0, s) == v) + (VOTE(1, s) == v) + (VOTE(2, s) == v) >= 2)
#define BIT(s, v) (1 << (3 * ((s) - 1) + (v) - 1))

byte vote[3 * SLOTS], slot[3], value[3];
byte kept;                         /* the states of this cell that members have signed */

#ifdef SIGNATURE_OMITS_SLOT
#define OF_THIS_CELL(s, v) (kept & (BIT(1, v) | BIT(2, v)))
#else
#define OF_THIS_CELL(s, v) (kept & BIT(s, v))
#endif

#ifdef SIGNATURE_OMITS_CELL
#define COVERS(cell) true
#else
#define COVERS(cell) (cell == 0)
#endif

#ifdef CLUSTERS_SHARE_A_KEY
#define VERIFIES(cluster) true
#else
#define VERIFIES(cluster) (cluster == 0)
#endif

#ifdef OLDER_STATE_IS_TAKEN
#define IS_NEWS(s) (s != slot[m])
#else
#define IS_NEWS(s) (s > slot[m])
#endif

/* The caller shows a state of cell 0, with a signature that was made in this cluster and cell. */
#define PASSES(cluster, cell, s, v) (VERIFIES(cluster) && COVERS(cell) && (cluster != 0 || cell != 0 || OF_THIS_CELL(s, v)))

inline take(s, v) {
  assert(s > slot[m] && DECIDED(s, v));
  slot[m] = s; value[m] = v
}

inline step(s, v) {
  if
  :: d_step { v != OUTLINE && slot[m] == s - 1 && VOTE(m, s) == NONE -> VOTE(m, s) = v }
  :: d_step { slot[m] == s - 1 && DECIDED(s, v) -> take(s, v) }
  :: d_step {
       IS_NEWS(s) && (PASSES(0, 0, s, v) || PASSES(0, 1, s, v) || PASSES(1, 0, s, v)) ->
#ifdef NOBODY_SKIPS_A_SLOT
       assert(s == slot[m] + 1);
#endif
       take(s, v)
     }
  fi
}

active [3] proctype member() {
  byte m = _pid;
  end: do
  :: step(1, 1) :: step(1, 2) :: step(1, OUTLINE)
  :: step(2, 1) :: step(2, 2) :: step(2, OUTLINE)
  :: d_step { slot[m] > 0 -> kept = kept | BIT(slot[m], value[m]) }
#ifdef VOTED_STATE_IS_SIGNED
  :: d_step { slot[m] < SLOTS && VOTE(m, slot[m] + 1) != NONE -> kept = kept | BIT(slot[m] + 1, VOTE(m, slot[m] + 1)) }
#endif
#ifdef OUTLINE_IS_SIGNED
  :: d_step { slot[m] > 0 -> kept = kept | BIT(slot[m], OUTLINE) }
#endif
  od
}
