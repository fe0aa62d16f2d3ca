/*
 * The supervisor's rule: no host reads from a copy that lacks an acknowledged write.
 *
 * There is no clock. A server may ask to promote at any time, and any step may be put off for ever, which covers cuts
 * of either direction and pauses. A request may be granted long after it was sent. So no time of silence, and no
 * false word of a peer's death, is unsafe. A copy serves as soon as it has fenced, and a read waits for the mirror's word.
 * TRUSTS_A_PULSE takes any earlier word for that, and WORD_WITHOUT_LINK that of a mirror which has fenced.
 *
 * Further events: an operator's attach (BY_HAND), a server that changes between two disks (TWO_DISKS), a disk that goes
 * back to an image of itself (IMAGE), and the loss of the key last-served (KEY_IS_LOST). With NO_FALSE_ALARM,
 * that key must never take `whole` from a complete copy that every record since has named.
 *
 * CALLS_OFF lets a primary give a move up after its drain, and TURNS_BACK resume a pair after any switchovers.
 *
 * Other designs: NO_KEY is release 0.7.0. PUT_AT_ATTACH marks a copy only when it is made. PUT_LATER serves before the
 * put. NO_MIRROR_IN_KEY keeps only the epoch. KEEPS_LINK trusts a sealed link. NO_GAPS has no key, and distrusts skipped
 * epochs. LINK_IS_RECENT takes every link to be from the epoch before. NO_COUNTS does not compare two living copies.
 * EMPTIES_FIRST receives over a former copy.
 * After a restart, PROMOTES_UNHEARD promotes before its peer has answered, ADOPTS_UNHEARD takes a later record, and
 * FORGETS_EPOCH answers only for the epoch that was asked.
 * With UNCOUNTED, a secondary's image also misses writes that were made while the two were in different epochs, and no
 * operator names it. ANY_IMAGE lets one from before its attach return after its own promote, which is a known bug.
 * TRUSTS_NO_COUNT lets it promote beside a whole primary that has heard no count.
 */
#ifndef SERVERS
#define SERVERS 2
#endif
#ifndef EPOCHS
#define EPOCHS 5
#endif
#ifndef WRITES_ONLY
#define WRITES_ONLY 0
#endif
#ifndef EMPTY_MEANS_NEW
#define EMPTY_MEANS_NEW 0
#endif
#ifndef TRUSTS_A_PULSE
#define TRUSTS_A_PULSE 0
#endif
#ifndef MIRROR_IS_NOT_SAVED
#define MIRROR_IS_NOT_SAVED 0
#endif
#ifndef SEALS_BEFORE_READS_WAIT
#define SEALS_BEFORE_READS_WAIT 0
#endif
#ifndef NO_TICKET
#define NO_TICKET 0
#endif
#ifndef FAILED_MIRROR_IS_IGNORED
#define FAILED_MIRROR_IS_IGNORED 0
#endif
#ifndef WORD_WITHOUT_LINK
#define WORD_WITHOUT_LINK 0
#endif
#ifndef CLEAN_STOPS
#define CLEAN_STOPS 0
#endif
#ifndef TWIN_OUTLIVES_FENCE
#define TWIN_OUTLIVES_FENCE 0
#endif
#ifndef TWIN_OUTLIVES_BLOCKS
#define TWIN_OUTLIVES_BLOCKS 0
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef SERVES_BEFORE_THE_ATTACH
#define SERVES_BEFORE_THE_ATTACH 0
#endif
#ifndef SPARE_MAY_LAG
#define SPARE_MAY_LAG 0
#endif
#ifndef BY_HAND
#define BY_HAND 0
#endif
#ifndef TWO_DISKS
#define TWO_DISKS 0
#endif
#ifndef KEY_IS_LOST
#define KEY_IS_LOST 0
#endif
#ifndef NO_FALSE_ALARM
#define NO_FALSE_ALARM 0
#endif
#ifndef NO_KEY
#define NO_KEY 0
#endif
#ifndef PUT_AT_ATTACH
#define PUT_AT_ATTACH 0
#endif
#ifndef PUT_LATER
#define PUT_LATER 0
#endif
#ifndef NO_MIRROR_IN_KEY
#define NO_MIRROR_IN_KEY 0
#endif
#ifndef KEEPS_LINK
#define KEEPS_LINK 0
#endif
#ifndef LINK_IS_RECENT
#define LINK_IS_RECENT 0
#endif
#ifndef NO_GAPS
#define NO_GAPS 0
#endif
#ifndef NO_REUSE
#define NO_REUSE 0
#endif
#ifndef IMAGE
#define IMAGE 0
#endif
#ifndef NO_COUNTS
#define NO_COUNTS 0
#endif
#ifndef PROMOTES_UNHEARD
#define PROMOTES_UNHEARD 0
#endif
#ifndef ADOPTS_UNHEARD
#define ADOPTS_UNHEARD 0
#endif
#ifndef FORGETS_EPOCH
#define FORGETS_EPOCH 0
#endif
#ifndef UNCOUNTED
#define UNCOUNTED 0
#endif
#ifndef TRUSTS_NO_COUNT
#define TRUSTS_NO_COUNT 0
#endif
#ifndef ANY_IMAGE
#define ANY_IMAGE 0
#endif
#ifndef EMPTIES_FIRST
#define EMPTIES_FIRST 0
#endif
#ifndef NEVER_TAKES_BACK
#define NEVER_TAKES_BACK 0
#endif
#ifndef CALLS_OFF
#define CALLS_OFF 0
#endif
#ifndef SERVES_AFTER_CALL_OFF
#define SERVES_AFTER_CALL_OFF 0
#endif
#ifndef TURNS_BACK
#define TURNS_BACK 0
#endif
#ifndef TURNS_IN_ANY_EPOCH
#define TURNS_IN_ANY_EPOCH 0
#endif
#ifndef NO_WIPE
#define NO_WIPE 0
#endif
#define NONE SERVERS

/* The cell: each epoch's record, and the key first-epoch. */
byte epoch = 1, key;
byte primary[EPOCHS + 1] = NONE, secondary[EPOCHS + 1] = NONE;
/* The epochs of requests that are under way. */
byte promoting[SERVERS], attaching[SERVERS];

/* On a server's disk. `complete` is the truth of which `whole` is the belief. */
byte saved[SERVERS], first[SERVERS];
bool whole[SERVERS], mirror[SERVERS], complete[SERVERS];

/* In memory. A primary's link is `live` while its peer still has the same ticket. */
byte peer[SERVERS] = NONE;
/* The secondary whose place a spare has taken, and whether its link is still live. */
#if CALLS_OFF
byte retired[SERVERS] = NONE, retiredLive[SERVERS];
#else
hidden byte retired[SERVERS] = NONE, retiredLive[SERVERS]; /* They never change, and the largest search needs the room. */
#endif
bool serving[SERVERS], receiving[SERVERS], live[SERVERS], synced[SERVERS], told[SERVERS], drained[SERVERS];
bool limited[SERVERS], pulsed[SERVERS]; /* whether its reads wait, and whether it has heard its mirror */
/* The ticket of a drained link. `alike` is the truth: its blocks are that link's, but for those that its driver lists. */
byte twin[SERVERS];
bool alike[SERVERS], listed[SERVERS];
bool written, wiped, reused;
hidden byte i, other, stale, back;
/* On a server's disk: the last epoch in which a deposed copy was whole. */
byte wholeUntil[SERVERS];
/* The key last-served, and the disk of server 0 that is not mounted. */
byte servedIn, servedWith = NONE, servedSince, offeredIn[SERVERS];
short wasPut;
byte putting;                      /* 1 + the link's epoch, in a put that is under way */
byte awaySaved, awayFirst, awayUntil;
bool awayWhole, awayMirror, awayComplete, keyIsLost;
/* The last epoch in which the peer of server 0 has heard a count above that of its image. */
byte aheadIn;
/* In memory: whether a copy has been in no use since its start, and the epoch for which its peer has answered. */
/* And the last epoch in which the two have heard each other's counts. */
#if IMAGE
byte restarted[SERVERS], comparedIn[SERVERS], countedIn;
#else
hidden byte restarted[SERVERS], comparedIn[SERVERS], countedIn;
#endif

#define uses (!NO_KEY && !NO_GAPS)
#define outdated (NO_GAPS -> epoch > saved[me] + 1 : uses && (whole[me] -> saved[me] : wholeUntil[me]) < (servedWith == me -> servedSince : servedIn))
#define exchange(a, b) other = a; a = b; b = other

#define leads (primary[saved[me]] == me)
#define named(e) (primary[e] == me || secondary[e] == me)
#define bound (secondary[saved[me]] != NONE || mirror[me])
#define waits (IMAGE && restarted[me] && whole[me] && named(saved[me]) && secondary[saved[me]] != NONE && comparedIn[me] != saved[me])
#define defers (UNCOUNTED && !TRUSTS_NO_COUNT && restarted[me] && !leads && countedIn != saved[me] && whole[1 - me])
#define each for (i : 0 .. SERVERS - 1)
#define when(condition, effect) if :: condition -> effect :: else fi
#ifdef NAME_IS_IDENTITY
#define ours true
#else
#define ours (key != 0 && first[me] == key)
#endif

inline fence() {
    each { when(peer[i] == me, live[i] = false); when(retired[i] == me, retiredLive[i] = false) }
    retired[me] = NONE; retiredLive[me] = false;
    when(serving[me] && !TWIN_OUTLIVES_FENCE, twin[me] = 0);
    alike[me] = alike[me] && !listed[me] && twin[me] != 0; listed[me] = false;
    peer[me] = NONE; offeredIn[me] = 0;
    serving[me] = false; receiving[me] = false; live[me] = false; synced[me] = false; told[me] = false;
    limited[me] = false; pulsed[me] = false; drained[me] = false
}

inline decide(step, p, s) {
    primary[epoch + step] = p; secondary[epoch + step] = s; epoch = epoch + step; putting = 0;
    each { promoting[i] = 0; attaching[i] = 0 }
    skip
}

proctype server(byte me) {
end:
    do
    /* Learns the record. A pair that stays a pair keeps its link, and an old primary drains. */
    :: d_step { saved[me] < epoch && (first[me] == 0 || ours) && (ADOPTS_UNHEARD || !waits || outdated || !named(epoch)) ->
        stale = whole[me] && outdated && !(KEEPS_LINK && receiving[me]);
        back = wholeUntil[me] != 0 && !outdated && !keyIsLost;
        other = false;
        for (i : 1 .. EPOCHS) { other = other || (i > saved[me] && primary[i] != NONE && !named(i)) }
        assert(!(NO_FALSE_ALARM && stale && complete[me] && !other));
        if
        :: stale -> whole[me] = false; fence()
        :: else
        fi;
        if
        :: leads && primary[epoch] == me && told[me] && secondary[epoch] == peer[me]
        :: receiving[me] && whole[me] && named(epoch) && secondary[epoch] != NONE &&
           (primary[epoch] == primary[saved[me]] || secondary[epoch] == primary[saved[me]])
        :: leads && secondary[epoch] == me && live[me] && told[me] && primary[epoch] == peer[me] -> fence(); drained[me] = true
#ifdef NEW_PRIMARY_STILL_RECEIVES
        :: receiving[me] && primary[epoch] == me -> receiving[me] = false
#endif
        :: else -> fence()
        fi;
        assert(!(NEVER_TAKES_BACK && back && named(epoch) && written));
        wholeUntil[me] = (named(epoch) -> 0 : (back -> wholeUntil[me] : (whole[me] && uses && !mirror[me] -> saved[me] : 0)));
        retired[me] = NONE; retiredLive[me] = false;
        saved[me] = epoch; mirror[me] = false; whole[me] = (whole[me] || back) && named(epoch) }

    /* A new volume. */
    :: d_step { leads && !bound && saved[me] == epoch && first[me] == 0 && (EMPTY_MEANS_NEW || key == 0) ->
        when(key == 0, key = epoch); first[me] = key; whole[me] = true; complete[me] = !written }

    :: d_step { named(saved[me]) && saved[me] == epoch && (whole[me] || (key == 0 && first[me] == 0)) && (PROMOTES_UNHEARD || !waits) && !defers ->
        assert(!IMAGE || complete[me] || !whole[me]); promoting[me] = epoch }
    :: d_step { promoting[me] == epoch && epoch < EPOCHS -> decide(1, me, NONE) }
    :: d_step { attaching[me] == epoch && epoch < EPOCHS -> decide(1, primary[epoch], me) }

    /* The put is conditional on the epoch. It is sent when all else allows serving, and may land after a crash. */
    :: d_step { uses && !PUT_AT_ATTACH && leads && whole[me] && !receiving[me] && saved[me] == epoch && servedIn != epoch &&
        (!bound || (peer[me] != NONE && secondary[epoch] == peer[me])) -> putting = 1 + (bound -> offeredIn[me] : 0) }
    :: d_step { leads && whole[me] && !receiving[me] && (!uses || PUT_LATER || PUT_AT_ATTACH || ((wasPut >> saved[me]) & 1)) && (!bound || peer[me] != NONE) && !serving[me] &&
        (SERVES_BEFORE_THE_ATTACH || secondary[saved[me]] == NONE ||
         (secondary[saved[me]] == peer[me] && (SERVES_AFTER_CALL_OFF || !mirror[me]))) ->
        serving[me] = true; limited[me] = bound; restarted[me] = false; when(me == 1 && !bound, aheadIn = 0) }

    /* Takes an offer, which may be an old one again. */
    :: d_step { saved[me] != 0 && !leads && key != 0 && saved[me] >= key && (first[me] == 0 || ours) &&
        !named(saved[me]) && !mirror[me] ->
        fence(); first[me] = key; whole[me] = false; receiving[me] = true;
        /* Former blocks matter only to a copy that may yet return. */
        when(EMPTIES_FIRST || wholeUntil[me] == 0, complete[me] = false);
        alike[me] = false; when(!TWIN_OUTLIVES_BLOCKS, twin[me] = 0) }
#define recruit(r) d_step { serving[me] && !bound && peer[me] == NONE && receiving[r] && saved[r] == saved[me] -> \
        peer[me] = r; offeredIn[me] = saved[me]; live[me] = true }
    :: recruit((me + 1) % SERVERS)
    :: recruit((me + SERVERS - 1) % SERVERS)
    :: d_step { live[me] && !synced[me] -> complete[peer[me]] = complete[me]; synced[me] = true }
    :: d_step { synced[me] && !bound -> mirror[me] = true }
    :: d_step { synced[me] && bound -> limited[me] = true }
    :: d_step { synced[me] && !told[me] && (MIRROR_IS_NOT_SAVED || limited[me] || (SEALS_BEFORE_READS_WAIT && bound)) &&
        (live[me] || (NO_TICKET && receiving[peer[me]])) -> whole[peer[me]] = true; mirror[peer[me]] = true; told[me] = true;
        restarted[peer[me]] = false }
    :: d_step { told[me] && saved[me] == epoch && (secondary[epoch] != peer[me] || mirror[me]) -> attaching[peer[me]] = epoch;
        when(PUT_AT_ATTACH, servedIn = epoch) }

    /* A spare takes the secondary's place. It has no rights while it is filled, so only the drain that ends that is a step. */
#define move(r) d_step { MOVES && serving[me] && told[me] && secondary[saved[me]] == peer[me] && r != peer[me] && \
        receiving[r] && saved[r] == saved[me] -> \
        back = live[me]; fence(); when(CALLS_OFF, retired[me] = secondary[saved[me]]; retiredLive[me] = back); \
        peer[me] = r; offeredIn[me] = saved[me]; live[me] = true; synced[me] = true; complete[r] = complete[me] && !(SPARE_MAY_LAG && written) }
    /* If the spare fails in that drain, the link to the secondary is taken up again. */
    :: d_step { MOVES && serving[me] && told[me] && live[me] -> serving[me] = false }
    /* If it fails later, so is that link, and an attach of the secondary ends the epoch. */
    :: d_step { CALLS_OFF && retired[me] != NONE -> back = retiredLive[me]; fence(); peer[me] = secondary[saved[me]]; offeredIn[me] = saved[me];
        live[me] = back; synced[me] = true; told[me] = true; mirror[me] = true }
    :: move((me + 1) % SERVERS)
    :: move((me + SERVERS - 1) % SERVERS)

    /* After a switchover, the link is turned round with no copying. */
    :: d_step { leads && receiving[me] && secondary[saved[me]] != NONE && saved[secondary[saved[me]]] == saved[me] &&
        drained[secondary[saved[me]]] ->
        fence(); peer[me] = secondary[saved[me]]; offeredIn[me] = saved[me]; drained[peer[me]] = false; receiving[peer[me]] = true;
        live[me] = true; synced[me] = true; told[me] = true }

    /* Switchovers in a row leave either end drained, receiving or offering. So here any whole pair may resume. */
#define second secondary[saved[me]]
    :: d_step { TURNS_BACK && leads && whole[me] && second != NONE && !serving[me] && !told[me] &&
        (TURNS_IN_ANY_EPOCH || saved[second] == saved[me]) && whole[second] && first[second] == first[me] ->
        fence(); peer[me] = second; offeredIn[me] = saved[me];
        drained[second] = false; receiving[second] = true; live[me] = true; synced[me] = true; told[me] = true }

    /* An agent stops cleanly: the primary drains, and its mirror hears so. Later only the listed blocks are sent. */
    :: d_step { CLEAN_STOPS && live[me] && told[me] ->
        other = peer[me]; fence(); receiving[other] = false;
        twin[me] = saved[me]; twin[other] = saved[me]; alike[me] = complete[me]; alike[other] = complete[other] }
#define resume(r) d_step { serving[me] && !bound && peer[me] == NONE && twin[me] != 0 && twin[r] == twin[me] && saved[r] == saved[me] -> \
        peer[me] = r; offeredIn[me] = saved[me]; live[me] = true; synced[me] = true; receiving[r] = true; \
        complete[r] = complete[me] && alike[me] && alike[r]; twin[r] = 0; alike[r] = false }
    :: resume((me + 1) % SERVERS)
    :: resume((me + SERVERS - 1) % SERVERS)

    :: d_step { TRUSTS_A_PULSE && live[me] -> pulsed[me] = true }

    :: d_step { serving[me] && ours && (FAILED_MIRROR_IS_IGNORED || (peer[me] == NONE || live[me])) ->
        written = true; listed[me] = alike[me]; awayComplete = false;
        when(UNCOUNTED && live[me] && saved[0] == saved[1] && secondary[saved[0]] != NONE, countedIn = saved[0]);
        when(IMAGE && awayWhole && !wiped && live[me] && saved[0] == saved[1] && secondary[saved[0]] != NONE, aheadIn = saved[0]);
        each { assert(!(serving[i] && first[i] == first[me] && saved[i] > saved[me])) }
        each { when(i != me && !(i == peer[me] && live[me]), complete[i] = false) } skip }
    :: d_step { serving[me] && ours && (!WRITES_ONLY || saved[me] == epoch) && (!limited[me] || live[me] || pulsed[me] || (WORD_WITHOUT_LINK && peer[me] != NONE && !serving[peer[me]])) ->
        assert(complete[me]);
#ifdef NEVER_CHANGES_PRIMARY
        assert(!(saved[me] == 5 && written && !reused && primary[3] != me && primary[3] != NONE))
#endif
        }

    /* A crash of the driver, the agent or the server. */
    :: d_step { fence(); when(IMAGE, restarted[me] = whole[me] || wholeUntil[me] != 0; comparedIn[me] = 0) }
    :: d_step { TWO_DISKS && me == 0 -> twin[me] = 0; fence();
        exchange(saved[me], awaySaved); exchange(first[me], awayFirst); exchange(whole[me], awayWhole);
        exchange(mirror[me], awayMirror); exchange(complete[me], awayComplete); exchange(wholeUntil[me], awayUntil) }
    /* An image of one of a pair. The cell hears no count. It is assumed that the peer has heard one above the image's. */
    :: d_step { IMAGE && me == 0 && !awayWhole && whole[me] && (secondary[saved[me]] != NONE || (UNCOUNTED && !leads)) ->
        awaySaved = saved[me]; awayWhole = true; when(UNCOUNTED, awayComplete = true) }
    :: d_step { me == 0 && !wiped && ((aheadIn != 0 && (ANY_IMAGE || secondary[awaySaved] != NONE)) ||
        (UNCOUNTED && awayWhole && !awayComplete && primary[awaySaved] == 1 && primary[epoch] == 1 && !promoting[me])) -> wiped = true; twin[me] = 0; fence();
        saved[me] = awaySaved; whole[me] = true; wholeUntil[me] = 0; mirror[me] = false; complete[me] = false;
        restarted[me] = true; comparedIn[me] = 0 }
    /* The peer answers from its disk, whatever its record is. */
    :: d_step { waits -> comparedIn[me] = saved[me];
        when(!NO_COUNTS && me == 0 && wiped && (FORGETS_EPOCH -> aheadIn == saved[me] : aheadIn >= saved[me]),
            assert(!complete[me]); whole[me] = false; aheadIn = 0) }
    :: d_step { !wiped && !NO_WIPE && !TWO_DISKS && !IMAGE -> wiped = true; wholeUntil[me] = 0; twin[me] = 0; fence();
        saved[me] = 0; first[me] = 0; whole[me] = false; mirror[me] = false; complete[me] = false }
    od
}

init {
    atomic { primary[1] = UNCOUNTED; run server(0); run server(1); when(SERVERS > 2, run server(2)) }
end:
    do
    /* An operator's promote or bar, switchover, and deletion with a new volume of that name. */
    :: d_step { !UNCOUNTED && epoch < EPOCHS && secondary[epoch] != NONE -> decide(1, secondary[epoch], NONE) }
    :: d_step { !UNCOUNTED && epoch + 1 < EPOCHS && secondary[epoch] != NONE -> decide(2, secondary[epoch], primary[epoch]) }
    /* An unbar keeps the pair. */
    :: d_step { IMAGE && epoch < EPOCHS && secondary[epoch] != NONE -> decide(1, primary[epoch], secondary[epoch]) }
    :: d_step { putting -> servedSince = (LINK_IS_RECENT -> epoch - 1 : putting - 1); putting = 0; wasPut = wasPut | (1 << epoch); servedIn = epoch;
        servedWith = (NO_MIRROR_IN_KEY -> NONE : secondary[epoch]) }
    :: d_step { KEY_IS_LOST -> keyIsLost = true; servedIn = 0; servedSince = 0; servedWith = NONE }
#define byHand(s) d_step { BY_HAND && s < SERVERS && epoch < EPOCHS && primary[epoch] != s -> decide(1, primary[epoch], s) }
    :: byHand(0)
    :: byHand(1)
    :: byHand(2)
    :: d_step { !NO_REUSE && epoch + 1 < EPOCHS && !reused -> reused = true; key = 0; servedIn = 0; servedSince = 0; servedWith = NONE; awayComplete = false; written = false;
        each { complete[i] = false } decide(2, 1, NONE) }
    od
}
