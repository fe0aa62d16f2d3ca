/*
 * May a shard fold a deleted name's tombstone into the floor, which stands for all names with no entry?
 *
 * One name is created and deleted by two creators, whose claims arrive late and any number of times. Tries of one
 * keyed write reach its volumes, and one try fences the free name in order to answer "no such volume". Meanwhile the
 * shard folds this name's tombstone or only others', at any age, and merges copies of the floor. The callers act as
 * those of level 4 do, which take a floor for a tombstone.
 */
#define CELLS 2
#define FOLDS 2
#define STAMP 1    /* of the key, which may be ahead of the clock */
#define FLOOR_IDS 10

typedef Entry { byte version, epoch, cell, horizon; bool named }

Entry entry, theFloor;  /* while the name is not listed, its entry is the floor */
bool listed;
byte now, cells, folds, merges, dismissals;

byte epoch, horizon;  /* of the name's volume */
bool receipt;
byte deletedEpoch;    /* the last epoch of any deleted volume, which a stale row may show */
bool applied, denied;

byte mine[2], seenVersion[2], firstEpoch[2], firstHorizon[2];
bool won[2];

bool fencing;
byte clearedCell;

/* What a shard that is rebuilt from an earlier state asks of a cell: an epoch above this. */
byte survivingEpoch;

inline copy(to, from) {
  to.version = from.version; to.epoch = from.epoch; to.cell = from.cell; to.horizon = from.horizon
}
inline raise(value, least) { value = (value < least -> least : value) }
inline absorb() {
#ifndef FLOOR_IGNORES_VERSIONS
  raise(theFloor.version, entry.version);
#endif
#ifndef FLOOR_IGNORES_EPOCHS
  raise(theFloor.epoch, entry.epoch);
#endif
#ifndef FLOOR_IGNORES_HORIZONS
  raise(theFloor.horizon, entry.horizon);
#endif
  listed = false
}
inline showFloor() { theFloor.version++; if :: !listed -> copy(entry, theFloor) :: else fi }

#ifdef FOLDS_FUTURE_HORIZONS
#define FOLDABLE (listed && !entry.named && entry.cell != 0)
#else
#define FOLDABLE (listed && !entry.named && entry.cell != 0 && entry.horizon <= now)
#endif

#ifdef MERGE_TAKES_TOMBSTONES
#define MERGEABLE (listed && !entry.named && entry.horizon <= now)
#else
#define MERGEABLE (listed && !entry.named && (entry.cell == 0 || entry.cell == theFloor.cell))
#endif

#ifdef REBUILD_IGNORES_THE_FLOOR
#define EPOCH_FOR_A_REBUILD (listed -> entry.epoch : 0)
#else
#define EPOCH_FOR_A_REBUILD entry.epoch
#endif

inline endFold() {
  folds++;
#ifndef FOLD_ADDS_NO_EPOCH
  theFloor.epoch++;
#endif
#ifdef FLOOR_KEEPS_ITS_ID
  theFloor.cell = FLOOR_IDS;
#else
  theFloor.cell = FLOOR_IDS + folds;
#endif
  showFloor();
  assert(theFloor.horizon <= now)  /* or no new volume of the shard would take a right key */
}

inline endMerge() {
  merges++;
#ifdef MERGE_ERASES_THE_EPOCH
  theFloor.epoch = 0;
#endif
  showFloor()
}

active [2] proctype creator() {
  end: do
  :: d_step {  /* reads the entry, and makes a cell */
       mine[_pid] == 0 && !entry.named && cells < CELLS ->
       cells++; mine[_pid] = cells; seenVersion[_pid] = entry.version; firstHorizon[_pid] = entry.horizon;
       firstEpoch[_pid] = (entry.epoch == 0 -> 1 : entry.epoch + 2)
     }
  :: d_step {  /* a copy of its claim wins */
       mine[_pid] != 0 && !entry.named && entry.version == seenVersion[_pid] && entry.epoch < firstEpoch[_pid] ->
       assert(!won[_pid]);
       assert(deletedEpoch == 0 || firstEpoch[_pid] > deletedEpoch + 1);
       assert(firstEpoch[_pid] > survivingEpoch);
       won[_pid] = true; listed = true; epoch = firstEpoch[_pid]; horizon = firstHorizon[_pid];
       entry.named = true; entry.version++; entry.epoch = epoch; entry.cell = mine[_pid]; entry.horizon = 0
     }
  :: d_step {  /* judges by a reply: created, unknown, or else never created */
       mine[_pid] != 0 && (won[_pid] || entry.version > seenVersion[_pid]) ->
       assert(!won[_pid] || entry.cell == mine[_pid] ||
              (entry.version > seenVersion[_pid] + 1 && entry.epoch > firstEpoch[_pid]));
       mine[_pid] = 0; won[_pid] = false; seenVersion[_pid] = 0; firstEpoch[_pid] = 0; firstHorizon[_pid] = 0
     }
  od
}

active proctype others() {
  end: do
  :: now = STAMP
  :: d_step { entry.named && epoch == entry.epoch -> epoch = epoch + 2 }
  :: d_step {  /* a try of the key takes effect */
       entry.named && !receipt && STAMP > horizon ->
       assert(!applied && !denied); applied = true; receipt = true
     }
  :: d_step {  /* the volume is deleted and buried */
       entry.named ->
       entry.named = false; entry.epoch = epoch; entry.horizon = (receipt -> STAMP : horizon);
       deletedEpoch = epoch; epoch = 0; horizon = 0; receipt = false
     }
  :: d_step {  /* a try finds the name free, and is not in doubt */
       !entry.named && !denied && (entry.cell == clearedCell || entry.cell == 0 || STAMP > entry.horizon) ->
       if
       :: entry.horizon >= STAMP -> assert(!applied); denied = true
       :: else -> clearedCell = entry.cell; fencing = true
       fi
     }
  :: d_step {
       fencing && now == STAMP && !entry.named && entry.horizon < now -> listed = true; entry.version++; entry.horizon = now
     }
  :: d_step { !entry.named && dismissals < 1 -> dismissals++; listed = true; entry.version++ }
  :: d_step { folds < FOLDS && FOLDABLE -> absorb(); endFold() }
  :: d_step { folds < FOLDS -> raise(theFloor.epoch, 1); endFold() }
  :: d_step { merges < 2 && MERGEABLE -> absorb(); endMerge() }
  :: d_step { merges < 2 -> endMerge() }
  :: d_step {  /* this state may be the last that survives, and must then rule out each deleted volume's rows */
       !entry.named -> survivingEpoch = EPOCH_FOR_A_REBUILD; assert(deletedEpoch <= survivingEpoch)
     }
  od
}
