/*
 * Can a node that is resumed from a snapshot of its memory send two different answers, and count in full for both?
 *
 * The node votes once in one slot. The hypervisor takes a snapshot between any two of its steps, and goes back to it
 * at any later time. It first changes a counter that the node can read. An answer from after a reboot is left out,
 * since olddisk.pml covers it.
 */
#define IDLE 0
#define ASKED 1
#define FIXED 2
#define CHECKED 3
#define DOWN 4
#define REBOOTED 5

typedef Machine { byte step; byte request; byte vote; byte startedIn; byte markedIn }
Machine now, image;
bool hasImage;
byte generation, resumes, shown;

#define COPY(to, from) to.step = from.step; to.request = from.request; to.vote = from.vote; \
  to.startedIn = from.startedIn; to.markedIn = from.markedIn
#define SAME (now.startedIn == generation)

#ifdef CHECK_ON_ARRIVAL
#define MAY_TAKE SAME
#define MAY_SEND true
#else
#define MAY_TAKE true
#define MAY_SEND SAME
#endif

#ifdef MARK_OUTLASTS_A_RESUME
#define HAS_MARK true
#else
#define HAS_MARK (now.markedIn == generation)
#endif

init {
  end: do
  :: d_step { now.step == IDLE && MAY_TAKE -> now.step = ASKED; now.request = 1 }
  :: d_step { now.step == IDLE && MAY_TAKE -> now.step = ASKED; now.request = 2 }
  :: d_step { now.step == IDLE && MAY_TAKE -> now.step = ASKED; now.request = 0 }  /* a read */
  :: d_step { now.step == ASKED && now.request > 0 -> now.request = 3 - now.request }  /* a queue serves another first */
  :: d_step { now.step == ASKED -> now.vote = (now.vote == 0 -> now.request : now.vote); now.step = FIXED }
  :: d_step { now.step == FIXED -> now.step = (MAY_SEND -> CHECKED : DOWN) }
  :: d_step {
       now.step == CHECKED ->
       assert(now.vote == 0 || shown == 0 || shown == now.vote);
       shown = (now.vote == 0 -> shown : now.vote); now.step = IDLE
     }
  :: d_step { now.step != REBOOTED -> now.step = DOWN }
  :: d_step { now.step == DOWN -> now.step = (HAS_MARK -> IDLE : REBOOTED); now.startedIn = generation; now.markedIn = generation }
  :: d_step { COPY(image, now); hasImage = true }
  :: d_step {
       hasImage && resumes < 2 -> COPY(now, image); resumes++;
#ifndef RESUME_IS_NOT_ANNOUNCED
       generation++
#endif
     }
  od
}
