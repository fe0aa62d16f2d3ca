/*
 * Can a gateway pass a token, or a quorum a credential, once its revocation has been confirmed?
 *
 * The command writes to each node in turn and may miss MISSED of them. It then finds a quorum of the cell among the
 * others, which saves the revocation as it answers, and leaves a notice.
 * At any time nodes restart and seats are swapped. Fewer nodes than a quorum run on an empty
 * disk, perhaps refill their seat, and get their own disk back; or go back to a snapshot and rejoin. There is no gossip.
 * With ONLY_TOKENS the search saves nothing, so a gateway's own rules must stop the token, and credentials are not judged.
 * barproof.pml shows what a node's check fetches, and seats.pml that former seats make no quorum.
 */
#ifndef MEMBERS
#define MEMBERS 3
#endif
#define NODES (MEMBERS + 1)
#define QUORUM (MEMBERS / 2 + 1)
#define MISSED (QUORUM - 1)
#ifdef QUORUM_MOVES                 /* with no refill or snapshot, after which such a quorum would forget failovers too */
#define MOVERS QUORUM
#else
#define MOVERS (QUORUM - 1)        /* the first nodes, which change disks */
#endif

#define BIT(n) (1 << (n))
#define IN(set, n) ((set) >> (n) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4) + IN(set, 5))
#define ADD(set, n) set = set | BIT(n)
#define DROP(set, n) set = set & ~BIT(n)
#define COPY(to, from, n) to = to & ~BIT(n) | from & BIT(n)
#define ALL (BIT(NODES) - 1)

/* Sets of nodes, by what the disk says that each now runs on. */
byte revoked, seated, behind, knowsFillOf[MOVERS];
/* The same of the disks that are away. */
byte ownRevoked, ownSeated, ownBehind, ownKnowsFillOf[MOVERS];
byte members, checked, away, moved, refilled;

/* The command. */
byte written, silent, named;
bool searched, confirmed;

/* Members judge a credential alone, so it is safe only until a seat is filled or a disk goes back to a snapshot. */
bool quorumStands;

byte n, asked, counted, i;

/* Boots.countable: a disk whose seat was refilled is worth nothing beside one that knows so. */
inline count(answers, heedsFills) {
  counted = answers & seated;
  for (i : 0 .. MOVERS - 1) {
    if :: heedsFills && IN(refilled & ~away, i) && (knowsFillOf[i] & answers & seated) != 0 -> DROP(counted, i) :: else fi
  }
}

inline start() {
#ifdef CHECK_OUTLASTS_A_START
  skip
#else
  DROP(checked, n)
#endif
}

inline unmount() {
  COPY(ownRevoked, revoked, n); COPY(ownSeated, seated, n); COPY(ownBehind, behind, n);
  DROP(revoked, n); DROP(seated, n); DROP(behind, n);
  for (i : 0 .. MOVERS - 1) { COPY(ownKnowsFillOf[i], knowsFillOf[i], n); DROP(knowsFillOf[i], n) }
  ADD(away, n); ADD(moved, n); start()
}

inline mount() {
  COPY(revoked, ownRevoked, n); COPY(seated, ownSeated, n); COPY(behind, ownBehind, n);
  DROP(ownRevoked, n); DROP(ownSeated, n); DROP(ownBehind, n);
  for (i : 0 .. MOVERS - 1) { COPY(knowsFillOf[i], ownKnowsFillOf[i], n); DROP(ownKnowsFillOf[i], n) }
  DROP(away, n); start()
}

inline seat(nodes) {
#ifndef NEW_SEAT_IS_SURE
  behind = behind | nodes;
#endif
#ifndef OUTLASTS_SWAPS
  quorumStands = false;
#endif
  seated = seated | nodes
}

inline heedNotice(voters) {
#ifndef NO_NOTICE
  behind = behind | voters & named;
#endif
#ifndef OWN_NOTICES_ONLY
  behind = behind | (named != 0 -> voters & ~checked : 0)
#endif
}

#ifdef FILLS_ARE_IGNORED
#define HEEDS_FILLS false
#else
#define HEEDS_FILLS true
#endif

#ifdef BEHIND_COUNTS
#define SURE asked
#else
#define SURE (asked & ~behind)
#endif

#ifdef ANY_NODE_IS_SURE
#define PROOF (SIZE(asked) > MISSED)
#else
#define PROOF (SIZE(asked & checked) > MISSED)
#endif

/* Those that have the revocation are slow to answer, and so are any others. */
inline checkToken() {
  for (asked : 1 .. ALL) {
    count(asked, HEEDS_FILLS);
    if
    :: confirmed && (asked & revoked) == 0 && SIZE(counted) >= QUORUM ->
       assert(!quorumStands);
       count(SURE, HEEDS_FILLS);
       assert(!PROOF && SIZE(counted) < QUORUM)
    :: else
    fi
  }
}

init {
  if :: members = ALL & ~BIT(0) :: members = ALL & ~BIT(NODES - 1) fi;
  seated = members;
  checked = ALL;
  do
  :: atomic {
       if
       :: select(n : 0 .. NODES - 1);
          if
          :: n == written -> ADD(revoked, n); written++
          :: n == written && SIZE(silent) < MISSED -> ADD(silent, n); written++
          :: n < MOVERS && !IN(moved, n) -> unmount()
          :: IN(away, n) -> mount()
#ifdef ORIGINALS_RUN_ON
          :: IN(away, n) && confirmed -> mount(); ADD(checked, n)
#else
          :: MOVERS < QUORUM && n < MOVERS && !IN(moved, n) && confirmed ->
             quorumStands = false; ADD(moved, n); DROP(revoked, n); start(); heedNotice(BIT(n))
          :: IN(members, n) -> /* the one node that is no member takes its place */
             seat(ALL & ~members);
             members = ALL & ~BIT(n);
             seated = seated & members & ~(refilled & ~away);
             ownSeated = ownSeated & members & ~refilled;
             behind = behind & seated;
             refilled = 0;
             for (i : 0 .. MOVERS - 1) { knowsFillOf[i] = 0; ownKnowsFillOf[i] = 0 }
#endif
          :: n >= written || written == NODES -> /* its own check for bars */
             ADD(checked, n); DROP(behind, n); revoked = revoked | (written == NODES) << n
          :: start()
          fi
       :: select(asked : 1 .. ALL);
          count(asked, true);
          if
          :: counted == asked && SIZE(asked) == QUORUM ->
             select(n : 0 .. MOVERS - 1);
             if
             :: MOVERS < QUORUM && IN(away & members & ~seated, n) -> seat(BIT(n)); ADD(refilled, n); knowsFillOf[n] = asked
#ifdef SILENT_ONES_CONFIRM
             :: written == NODES && !searched ->
#else
             :: written == NODES && !searched && (asked & silent) == 0 ->
#endif
                searched = true; named = members & (silent | ~seated | refilled);
#ifdef WHOLE_BY_NAME
                revoked = revoked | (named != 0 -> asked : 0);
#elif !defined(SAVED_BY_NAME) && !defined(ONLY_TOKENS)
                revoked = revoked | asked;
#endif
#ifndef ONLY_TOKENS
                quorumStands = true;
#endif
             :: searched && !confirmed -> heedNotice(asked); confirmed = true
             :: skip
             fi
          :: else
          fi
       fi;
#ifdef NEVER_CONFIRMS
       assert(!(confirmed && refilled != 0 && silent != 0));
#endif
       d_step { if :: confirmed && SIZE(seated & ~revoked) >= QUORUM -> checkToken() :: else fi; n = 0; asked = 0; counted = 0; i = 0 }
     }
  od
}
