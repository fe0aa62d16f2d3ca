/*
 * Which restored volume may take a server's blocks for its own?
 *
 * Each cluster has a volume of one name and one first epoch. It is made afresh, or restored from a backup of any
 * earlier cluster, and later clusters have higher epochs. A server has the blocks of one, and starts in any other.
 */
#define CLUSTERS 5
#define BIT(cluster) (1 << (cluster))

/* By cluster: those that its key restored-from names, the last of these, and where its blocks were first written. */
byte origins[CLUSTERS + 1], earliest[CLUSTERS + 1], root[CLUSTERS + 1];

/* What the folder has saved. */
byte savedIn, ancestor;

#define NAMES(in, cluster) (origins[in] & BIT(cluster))

#if defined(NO_ANCESTOR)
#define RELATED(in) false
#elif defined(ANY_RESTORE_WILL_DO)
#define RELATED(in) (savedIn < in && origins[in])
#elif defined(EARLIER_RESTORE_WILL_DO)
#define RELATED(in) (ancestor && NAMES(in, ancestor))
#else
#define RELATED(in) (savedIn < in && ancestor && NAMES(in, ancestor))
#endif

init {
  byte made, from, next;
  bool taken;
  for (made : 1 .. CLUSTERS) {
    select(from : 0 .. made - 1);
    root[made] = (from -> root[from] : made);
    origins[made] = (from -> origins[from] | BIT(from) : 0);
    earliest[made] = (earliest[from] -> earliest[from] : from)
  }
  select(savedIn : 1 .. CLUSTERS);
  ancestor = earliest[savedIn];
  do
  :: select(next : 1 .. CLUSTERS);
     taken = next == savedIn || NAMES(next, savedIn) || RELATED(next);
     /* Exactly the same volume takes them, and its epochs never go back. */
     assert(taken == (root[next] == root[savedIn] && next >= savedIn));
     if
     :: taken -> savedIn = next; ancestor = earliest[next]
     :: else
     fi
  od
}
