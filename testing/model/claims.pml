/*
 * Does the primary that the storage servers' claims give have every acknowledged block?
 *
 * Three servers keep the rule of docs/integration.md. Requests may be granted at any time after they
 * were sent, and answers may be late or lost. Then the cell is lost. Each server may make a claim at
 * any later moment, or never, while pairs go on serving and re-mirroring.
 *
 * With RUNS_ON the cell is on removed nodes and never stops. Each server may begin to ignore it at any moment.
 */
#ifndef EPOCHS
#define EPOCHS 4
#endif
#ifndef WIPES
#define WIPES 1
#endif
#define NOBODY 3
#define BIT(s) ((1 << (s)) & 7)

byte epoch = 1, primary[EPOCHS + 1], secondary[EPOCHS + 1];  /* every record that was granted */
byte promotes;                     /* the servers that have asked to promote from this epoch */
byte attaches;                     /* the servers that its primary has asked to attach */
bool lost;

byte saved[3] = 1;                 /* the epoch of each server's record, or 0 */
byte mirror[3] = NOBODY;
byte whole = 3, hasAll = 3;        /* who has saved that it has every block, and who has */
byte wipes;

byte claimed, highest, named, claimedWhole;
byte ignoring, claimedIgnoring;

inline grant(p, q) { primary[epoch + 1] = p; secondary[epoch + 1] = q; epoch++; promotes = 0; attaches = 0 }

inline adopt(x, e) { saved[x] = e; mirror[x] = (primary[e] == x -> secondary[e] : NOBODY) }

#define LEADS(s) (saved[s] > 0 && primary[saved[s]] == s && (whole & BIT(s)))
#define TAKES(m, s) (saved[m] > 0 && saved[m] <= saved[s])

#ifdef ANSWER_STILL_ON_ITS_WAY
#define MAY_HEAR(s) true
#elif defined(RUNS_ON)
#define MAY_HEAR(s) !(ignoring & BIT(s))
#else
#define MAY_HEAR(s) !lost
#endif

#ifdef IGNORED_NODES_ARE_STILL_ASKED
#define MAY_ASK(s) !lost
#else
#define MAY_ASK(s) (!lost && !(ignoring & BIT(s)))
#endif

#if defined(CLAIMS_BEFORE_THE_LOSS) || defined(RUNS_ON)
#define MAY_CLAIM true
#else
#define MAY_CLAIM lost
#endif

#ifdef MIRROR_IS_NOT_ASKED
#define MIRROR(s) 0
#else
#define MIRROR(s) BIT(mirror[s])
#endif

#ifdef SILENCE_IS_CONSENT
#define ALL_HEARD (claimed & BIT(primary[highest]))
#else
#define ALL_HEARD ((named & ~claimed) == 0)
#endif

#ifdef WHOLE_IS_NOT_ASKED
#define FIT true
#else
#define FIT (claimedWhole & BIT(primary[highest]))
#endif

#if !defined(RUNS_ON) || defined(REMOVED_NODES_ARE_OFF)
#define FENCED true
#elif defined(ONLY_THE_PRIMARY_IGNORES)
#define FENCED (claimedIgnoring & BIT(primary[highest]))
#else
#define FENCED ((named & ~claimedIgnoring) == 0)
#endif

#define SETTLED (highest > 0 && ALL_HEARD && FIT && FENCED)

/* A supervised secondary takes the restored volume back if the primary turns out to be empty. */
#define STANDS_IN(s, last) ((whole & BIT(s)) && saved[(s) % 3] >= (last))

inline recruit(m) {
  d_step {
    LEADS(s) && (mirror[s] == NOBODY || mirror[s] == m) && TAKES(m, s) ->
    adopt(m, saved[s]); mirror[s] = m; whole = whole | BIT(m);
    hasAll = (hasAll & ~BIT(m)) | ((hasAll & BIT(s)) -> BIT(m) : 0)
  }
}

proctype server(byte s) {
  end: do
  :: d_step { MAY_HEAR(s) && saved[s] < epoch -> adopt(s, epoch) }
  :: d_step { MAY_HEAR(s) && saved[s] > 0 && saved[s] < epoch -> saved[s]++; adopt(s, saved[s]) }
  :: d_step {
       MAY_ASK(s) && saved[s] == epoch && (whole & BIT(s)) && (primary[epoch] == s || secondary[epoch] == s) ->
       promotes = promotes | BIT(s)
     }
  :: d_step { MAY_ASK(s) && saved[s] == epoch && LEADS(s) && secondary[epoch] == NOBODY -> attaches = attaches | BIT(mirror[s]) }
  :: d_step { !lost && epoch < EPOCHS && (promotes & BIT(s)) -> grant(s, NOBODY) }
  :: d_step { !lost && epoch < EPOCHS && (attaches & BIT(s)) -> grant(primary[epoch], s) }
  :: d_step {                      /* a switchover */
       !lost && epoch < EPOCHS && saved[s] == epoch && LEADS(s) && (whole & BIT(secondary[epoch])) ->
       grant(secondary[epoch], s)
     }
  :: recruit(((s + 1) % 3))
  :: recruit(((s + 2) % 3))
  :: d_step {                      /* a block is acknowledged */
       LEADS(s) && (mirror[s] == NOBODY || ((whole & BIT(mirror[s])) && TAKES(mirror[s] % 3, s))) ->
       hasAll = hasAll & (BIT(s) | BIT(mirror[s]))
     }
#ifdef RUNS_ON
  :: ignoring = ignoring | BIT(s)
#endif
#ifdef RESTART_FORGETS_THE_REMOVAL
  :: ignoring = ignoring & ~BIT(s)
#endif
#ifdef ACTS_BEFORE_SAVING
  :: d_step { (whole & BIT(s)) && primary[epoch] == s && secondary[epoch] == NOBODY && saved[s] < epoch -> hasAll = hasAll & BIT(s) }
#endif
  :: d_step {
       wipes < WIPES && !(claimed & BIT(s)) ->
       wipes++; saved[s] = 0; mirror[s] = NOBODY; whole = whole & ~BIT(s); hasAll = hasAll & ~BIT(s)
     }
  :: d_step {
       MAY_CLAIM && saved[s] > 0 && !(claimed & BIT(s)) ->
       claimed = claimed | BIT(s); claimedWhole = claimedWhole | (whole & BIT(s));
       claimedIgnoring = claimedIgnoring | (ignoring & BIT(s));
       if :: saved[s] > highest -> highest = saved[s]; named = 0 :: else fi;
       if :: saved[s] == highest -> named = named | BIT(primary[highest]) | BIT(secondary[highest]) | MIRROR(s) :: else fi
     }
  od
}

init {
  atomic { secondary[1] = 1; mirror[0] = 1; run server(0); run server(1); run server(2) };
#ifndef RUNS_ON
  lost = true;
#endif
#ifdef NEVER_SETTLES_ON_THE_THIRD
  end: d_step { SETTLED -> assert(primary[highest] != 2) }
#elif defined(RECORD_IS_TRUSTED)
  end: d_step { true -> assert(!STANDS_IN(1, 1) || (hasAll & BIT(1))) }
#else
  end: d_step {
    SETTLED -> assert(hasAll & BIT(primary[highest]));
    assert(!STANDS_IN(secondary[highest], highest) || (hasAll & BIT(secondary[highest])))
  }
#endif
}
