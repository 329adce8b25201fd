/* The rows of mesh.py. */

#pragma once
#include "../native.h"

enum { KIND_FLOAT = 1, KIND_INT, KIND_BLOB, KIND_ERROR, KIND_ABSTAINED, KIND_HELD, KIND_RELEASED };
enum { CLAIM_OWED, CLAIM_SILENT, CLAIM_VACANT, CLAIM_QUEUED, CLAIM_LEFT };

typedef struct PACKED { uint64_t origin, worker, word; uint32_t seat; uint16_t kind, slot; } Result;
typedef struct PACKED { uint64_t key; uint32_t seat; uint16_t zone, state; } Claim;
