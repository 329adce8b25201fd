/* The frames and rows of wire/worker.py and wire/mesh.py, as they lie in memory. */

#include "../wire/native.h"

enum { BEAT = 2, NUMBERS, VALUES, DRAIN, TASKS = 18, OUTCOMES };
enum { FLOAT = 1, INT, BLOB, ERROR, ABSTAINED, HELD, RELEASED };

#pragma pack(push, 1)
typedef struct { uint32_t size; uint16_t kind, count; } Header;
typedef struct { uint32_t job, origin, seat; uint16_t shard; uint64_t mac; } Ticket;
typedef struct { Ticket ticket; uint16_t kind; uint64_t word; } Row;
typedef struct { uint32_t job, origin, seat, outcome; } Outcome;
typedef struct { uint32_t origin, job; uint64_t worker, word; uint32_t seat; uint16_t kind, slot; } Result;
typedef struct { uint64_t low, high; } Block;
#pragma pack(pop)

/* The first half of this block, once encrypted, is the ticket's MAC: see tickets.py. */
static inline void add_block(Buffer *blocks, Ticket ticket, Block seed) {
    seed.low ^= ticket.job | (uint64_t)ticket.origin << 32;
    seed.high ^= ticket.seat | (uint64_t)ticket.shard << 32;
    append(blocks, &seed, sizeof seed);
}

static inline PyObject *encrypted(PyObject *encrypt, Buffer *blocks) {
    OWNED sealed = PyObject_CallFunction(encrypt, "y#", BYTES(*blocks));
    if (!sealed) return NULL;
    REQUIRE(PyBytes_Check(sealed) && (size_t)PyBytes_GET_SIZE(sealed) == blocks->size);
    return Py_NewRef(sealed);
}

static inline uint64_t mac_at(PyObject *sealed, size_t index) {
    return ((Block *)PyBytes_AS_STRING(sealed))[index].low;
}
