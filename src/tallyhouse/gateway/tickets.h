/* Tickets' MACs, a batch at a time. */

#include "../wire/worker.h"

typedef struct PACKED { uint64_t low, high; } Block;

/* A MAC's top 16 bits are its epoch's tag, unless that is 0: see ticket_rules.py. */
#define TAG_SHIFT 48
#define TAG_BITS (~0ULL << TAG_SHIFT)

/* The first half of this block, once encrypted, is the MAC of a ticket that has only its tag there. */
static inline Block block_of(Ticket ticket, Block seed) {
    seed.low ^= ticket.job | (uint64_t)ticket.origin << 32;
    seed.high ^= ticket.seat | (uint64_t)ticket.shard << 32 | (ticket.mac & TAG_BITS);
    return seed;
}

static inline void add_block(Buffer *blocks, Ticket ticket, Block seed) {
    Block block = block_of(ticket, seed);
    append(blocks, &block, sizeof block);
}

static inline PyObject *encrypted(PyObject *encrypt, Buffer *blocks) {
    OWNED sealed = PyObject_CallFunction(encrypt, "y#", BYTES(*blocks));
    if (!sealed) return NULL;
    REQUIRE(PyBytes_Check(sealed) && (size_t)PyBytes_GET_SIZE(sealed) == blocks->size);
    return Py_NewRef(sealed);
}

/* For the ticket whose block is at this index. */
static inline uint64_t mac_at(PyObject *sealed, size_t index, Ticket ticket) {
    uint64_t mac = ((Block *)PyBytes_AS_STRING(sealed))[index].low, tag = ticket.mac & TAG_BITS;
    return tag ? tag | (mac & ~TAG_BITS) : mac;
}
