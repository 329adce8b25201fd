/* The rows of mesh.py. */

#pragma once
#include "../native.h"

enum { KIND_FLOAT = 1, KIND_INT, KIND_BLOB, KIND_ERROR, KIND_ABSTAINED, KIND_HELD, KIND_RELEASED, KIND_RETRYING, KIND_NOTE };

typedef struct PACKED { uint64_t origin, worker, word; uint32_t seat; uint16_t kind, connection; } Result;

static inline int has_blob(uint16_t kind) { return (kind >= KIND_BLOB && kind <= KIND_ABSTAINED) || kind >= KIND_RETRYING; }
