/* The codes of outcome.py. Anything lower is a receipt, and 0 is no outcome at all. */

#pragma once

#define FIRST_CODE 0xFFFFFF00u
#define HANDLER_ERROR FIRST_CODE
#define ABSTAINED (FIRST_CODE + 1)
#define WRONG_TYPE (FIRST_CODE + 2)
#define NOT_FINITE (FIRST_CODE + 3)
#define OUT_OF_RANGE (FIRST_CODE + 4)
#define NOT_A_CHOICE (FIRST_CODE + 6)
#define MALFORMED (FIRST_CODE + 7)
#define TOO_LARGE (FIRST_CODE + 8)
#define ROUND_FULL (FIRST_CODE + 9)
#define LAST_FAILURE ROUND_FULL
#define TOO_OLD (FIRST_CODE + 32)
#define LATE_SHARE (FIRST_CODE + 33)
#define SEAT_TAKEN (FIRST_CODE + 37)
#define SECOND_SEAT (FIRST_CODE + 38)
#define NOT_OFFERED (FIRST_CODE + 39)
#define UNKNOWN (FIRST_CODE + 64) /* from here up, nothing is logged */
#define CANCELLED (FIRST_CODE + 65)
#define WAIT (FIRST_CODE + 128)
#define AGAIN (FIRST_CODE + 129)
#define RETIRED (FIRST_CODE + 130)
