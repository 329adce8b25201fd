/* The table of spans.py. */

#pragma once
#include "../native.h"

typedef struct { uint32_t connection, start, stop; } Span;

static inline void add_span(Buffer *table, size_t connection, size_t start, size_t stop) {
    if (start < stop) append(table, &(Span){connection, start, stop}, sizeof(Span));
}

static inline int is_within(Span span, size_t connections, Py_ssize_t bytes) {
    return span.connection < connections && span.start <= span.stop && span.stop <= bytes;
}
