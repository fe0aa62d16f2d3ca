/*
 * The quorum rule with unwitnessed seats, at the real size. Four members voted, and some disks were
 * then rolled back. Every later quorum must hold a true disk of those four.
 */
#define MEMBERS 7
#define MAJORITY 4
#define MINORITY (MEMBERS - MAJORITY)

#ifndef OLD_UNWITNESSED
#define OLD_UNWITNESSED 1          /* old disks among the unwitnessed members, at most */
#endif
#ifndef OLD_DISKS
#define OLD_DISKS MINORITY         /* old disks among the unwitnessed and the suspect together */
#endif

#if defined(UNWITNESSED_COUNT_IN_FULL)
#define DOUBTED suspects
#elif defined(ONE_ALLOWANCE_FOR_BOTH)
#define DOUBTED (suspects > 0 -> suspects : unwitnessed > 0)
#else
#define DOUBTED (suspects + (unwitnessed > 0))
#endif
#define REACHED (answers - (DOUBTED < MINORITY -> DOUBTED : MINORITY) >= MAJORITY)

init {
  byte m, answers, suspects, unwitnessed, old, oldUnwitnessed;
  bool remembered, voidCounted;
  for (m : 0 .. MEMBERS - 1) {
    atomic {
      if
      :: skip                      /* silent or void */
      :: answers++; remembered = remembered || m < MAJORITY;
        if
        :: skip
        :: suspects++
        :: unwitnessed++
        fi
#ifdef VOID_IS_A_SUSPECT
      :: !voidCounted -> voidCounted = true; answers++; suspects++
#endif
      :: old < OLD_DISKS -> answers++; old++;
        if
        :: suspects++
        :: oldUnwitnessed < OLD_UNWITNESSED -> unwitnessed++; oldUnwitnessed++
        fi
      fi
    }
  }
  assert(!REACHED || remembered)
}
