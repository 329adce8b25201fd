/* The table of spans.py. */

#pragma once
#include "../native.h"

typedef struct { uint32_t slot, start, stop; } Span;

static inline void add_span(Buffer *table, size_t slot, size_t start, size_t stop) {
    if (start < stop) append(table, &(Span){slot, start, stop}, sizeof(Span));
}

static inline int is_within(Span span, size_t slots, Py_ssize_t bytes) {
    return span.slot < slots && span.start <= span.stop && span.stop <= bytes;
}
