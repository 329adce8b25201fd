/* The tasks that dispatch.py hands on, as `Outbox.send_tasks` describes them. */

#pragma once
#include "../wire/boxes.h"

typedef struct { uint16_t seat, attempt, offer, connection; } Given;
typedef struct { unsigned address; unsigned long long key; Encoded encoded; unsigned due_ms; } Offer;

/* Returns -1 with an exception. */
static inline int read_offers(PyObject *list, Offer *offers) {
    for (Py_ssize_t at = 0; at < PyList_GET_SIZE(list); at++) {
        Offer *offer = &offers[at];
        if (!PyArg_Parse(PyList_GET_ITEM(list, at), "(IKy#I)", &offer->address, &offer->key, &offer->encoded.data,
                         &offer->encoded.size, &offer->due_ms))
            return -1;
    }
    return 0;
}

static inline Ticket unsigned_ticket(const Offer *offer, Given given) {
    uint16_t shard = offer->address | given.attempt << SHARD_BITS;
    return (Ticket){offer->key >> 32, offer->key, given.seat, shard, (uint64_t)(offer->address >> 16) << 48};
}
