/* The frames of relay.py. */

#pragma once
#include "worker.h"

enum { LINK = 32, JOIN, LEAVE, STATE, ROWS, PING, TELL = 48, OFFERS, ANSWERS, PULSE };
enum { WELCOMED = 1, READY = 2, LIVE = 4, DRAINING = 8 };

#define SILENCE_UNITS_PER_S 100
#define LONGEST_PROMISE_S 1
#define BURST_WRITES 3
#define BULKY_BYTES 2048
#define LINK_OFFERS 64 /* in one OFFERS frame */

typedef struct PACKED { double stamp; float within; uint32_t busy; } StateHead;
typedef struct PACKED { uint16_t done, received; uint8_t silence, flags; } WorkerState;
typedef struct PACKED { uint32_t size, due_ms; } OfferHead;
typedef struct PACKED { uint16_t number, offer; Ticket ticket; } LinkTask;
typedef struct PACKED { uint16_t number; Outcome outcome; } Answer;
typedef struct PACKED { double clock, tick; float gather, within; uint64_t taken; } Pulse;
