/*
 * When may a watch that finds another cell under its name say that its volume was deleted?
 *
 * One name is deleted, created again and recovered, and its shard is rebuilt, before, during and after
 * the upgrade to level 5. A watch must never call a living volume deleted. Once it has seen its cell
 * at level 5, it must never follow another volume. Random identities are taken to differ.
 */
#define CELLS 6

byte cell = 1, volume = 1, identity = 1, epoch = 1;  /* of the cell that has the name */
byte entryEpoch = 1, survivingEpoch;                 /* in the catalog, and on its slowest members */
bool sealed, upgraded, level5;
bool oldVote;                      /* a member of level 4 has proposed a replacement that changes the identity */

byte seenVolume = 1, seenIdentity = 1, seenEpoch = 1;
bool knowsLevel5, identityHolds;

#ifdef SHARD_TAKES_ANY_REPLACEMENT
#define OLD_IS_PROPOSED true
#else
#define OLD_IS_PROPOSED !upgraded
#endif

#if defined(IDENTITY_AT_LEVEL_4)
#define GOES_BY_IDENTITY true
#elif defined(LEVEL_WITHOUT_A_READ)
#define GOES_BY_IDENTITY knowsLevel5
#elif defined(ONLY_THE_CATALOG)
#define GOES_BY_IDENTITY false
#else
#define GOES_BY_IDENTITY identityHolds
#endif

inline newCell() { cell++; epoch = epoch + 2; sealed = false; oldVote = false }

init {
  end: do
  :: d_step { cell < CELLS -> entryEpoch = epoch + 2; newCell(); volume = cell; identity = cell }
  :: sealed = true
  :: d_step { sealed && OLD_IS_PROPOSED -> oldVote = true }
  :: d_step { oldVote && cell < CELLS -> newCell(); identity = cell }
  :: d_step {
       sealed && cell < CELLS -> newCell();
#ifdef RECOVERY_DRAWS_ALL_BITS
       identity = cell
#endif
     }
  :: survivingEpoch = entryEpoch
  :: entryEpoch = survivingEpoch   /* the shard is rebuilt */
  :: upgraded = true
  :: d_step { upgraded -> level5 = true }
  :: d_step { level5 -> knowsLevel5 = true }
  :: atomic {                      /* a read */
       !sealed ->
       if
       :: identity != seenIdentity && (GOES_BY_IDENTITY || entryEpoch > seenEpoch) ->
          assert(volume != seenVolume); break
       :: else ->
          assert(volume == seenVolume || !identityHolds);
          seenVolume = volume; seenIdentity = identity; seenEpoch = epoch;
          identityHolds = knowsLevel5
       fi
     }
  od
}
