/* Reads and writes MessagePack a token at a time. A token is a scalar, or the head of a list or map. */

#pragma once
#include "../native.h"
#include <stdbool.h>

typedef enum { CONSTANT, UNSIGNED, NEGATIVE, REAL, STRING, BINARY, EXTENSION, LIST, MAP } TokenType;

typedef struct {
    TokenType type;
    uint64_t word;       /* a constant's byte, a number's bits, a payload's size, or a count of items or pairs */
    const uint8_t *data; /* the payload of a string, binary or extension */
    int8_t code;         /* of an extension */
} Token;

typedef struct {
    const uint8_t *at, *end;
} Reader;

#define ALWAYS_INLINE static inline __attribute__((always_inline))

static inline Reader payload_of(Token token) { return (Reader){token.data, token.data + token.word}; }

static inline double real_of(Token token) {
    double real;
    memcpy(&real, &token.word, sizeof real);
    return real;
}

/* A big-endian number of `width` bytes. Like every `read_` function, it returns false if the data is bad. */
ALWAYS_INLINE bool read_word(Reader *reader, int width, TokenType type, Token *token) {
    if (reader->end - reader->at < width)
        return false;
    *token = (Token){type};
    while (width--)
        token->word = token->word << 8 | *reader->at++;
    return true;
}

ALWAYS_INLINE bool read_signed(Reader *reader, int width, Token *token) {
    if (!read_word(reader, width, UNSIGNED, token))
        return false;
    uint64_t sign = (uint64_t)1 << (8 * width - 1);
    if (token->word & sign)
        *token = (Token){NEGATIVE, token->word | -sign};
    return true;
}

ALWAYS_INLINE bool read_float32(Reader *reader, Token *token) {
    if (!read_word(reader, 4, REAL, token))
        return false;
    float narrow;
    memcpy(&narrow, &token->word, sizeof narrow);
    double wide = narrow;
    memcpy(&token->word, &wide, sizeof wide);
    return true;
}

/* The token already has its type and its payload's size. */
ALWAYS_INLINE bool read_payload(Reader *reader, Token *token) {
    if ((uint64_t)(reader->end - reader->at) < token->word + (token->type == EXTENSION))
        return false;
    if (token->type == EXTENSION)
        token->code = (int8_t)*reader->at++;
    token->data = reader->at;
    reader->at += token->word;
    return true;
}

ALWAYS_INLINE bool read_token(Reader *reader, Token *token) {
    if (reader->at == reader->end)
        return false;
    uint8_t tag = *reader->at++;
    switch (tag) {
    case 0x00 ... 0x7F: *token = (Token){UNSIGNED, tag}; return true;
    case 0x80 ... 0x8F: *token = (Token){MAP, tag - 0x80}; return true;
    case 0x90 ... 0x9F: *token = (Token){LIST, tag - 0x90}; return true;
    case 0xA0 ... 0xBF: *token = (Token){STRING, tag - 0xA0}; return read_payload(reader, token);
    case 0xC0: case 0xC2: case 0xC3: *token = (Token){CONSTANT, tag}; return true;
    case 0xC4 ... 0xC6: return read_word(reader, 1 << (tag - 0xC4), BINARY, token) && read_payload(reader, token);
    case 0xC7 ... 0xC9: return read_word(reader, 1 << (tag - 0xC7), EXTENSION, token) && read_payload(reader, token);
    case 0xCA: return read_float32(reader, token);
    case 0xCB: return read_word(reader, 8, REAL, token);
    case 0xCC ... 0xCF: return read_word(reader, 1 << (tag - 0xCC), UNSIGNED, token);
    case 0xD0 ... 0xD3: return read_signed(reader, 1 << (tag - 0xD0), token);
    case 0xD4 ... 0xD8: *token = (Token){EXTENSION, 1 << (tag - 0xD4)}; return read_payload(reader, token);
    case 0xD9 ... 0xDB: return read_word(reader, 1 << (tag - 0xD9), STRING, token) && read_payload(reader, token);
    case 0xDC ... 0xDD: return read_word(reader, 2 << (tag - 0xDC), LIST, token);
    case 0xDE ... 0xDF: return read_word(reader, 2 << (tag - 0xDE), MAP, token);
    case 0xE0 ... 0xFF: *token = (Token){NEGATIVE, (int8_t)tag}; return true;
    default: return false;
    }
}

ALWAYS_INLINE bool read_typed(Reader *reader, TokenType type, Token *token) {
    return read_token(reader, token) && token->type == type;
}

/* Steps over one value, with all that it holds. */
static inline bool skip_value(Reader *reader) {
    Token token;
    for (uint64_t left = 1; left; left--) {
        if (!read_token(reader, &token))
            return false;
        left += token.type == LIST ? token.word : token.type == MAP ? 2 * token.word : 0;
    }
    return true;
}

static inline void write_word(Buffer *out, uint8_t tag, int width, uint64_t word) {
    uint8_t *at = (uint8_t *)reserve(out, 1 + width);
    out->size += 1 + width;
    for (*at++ = tag; width--;)
        *at++ = word >> 8 * width;
}

/* Tags for words of 1, 2, 4 and 8 bytes are consecutive. `least` is the first that the type has. */
static inline void write_shortest(Buffer *out, uint8_t first_tag, int least, uint64_t word, uint64_t magnitude) {
    int step = magnitude >> 32 ? 3 : magnitude >> 16 ? 2 : magnitude >> 8 ? 1 : 0;
    step = Py_MAX(step, least);
    write_word(out, first_tag + step - least, 1 << step, word);
}

/* The token's shortest form, without its payload. */
ALWAYS_INLINE void write_head(Buffer *out, Token token) {
    uint64_t word = token.word;
    switch (token.type) {
    case CONSTANT: write_word(out, word, 0, 0); break;
    case REAL: write_word(out, 0xCB, 8, word); break;
    case BINARY: write_shortest(out, 0xC4, 0, word, word); break;
    case UNSIGNED: word < 128 ? write_word(out, word, 0, 0) : write_shortest(out, 0xCC, 0, word, word); break;
    case NEGATIVE: ~word < 32 ? write_word(out, word, 0, 0) : write_shortest(out, 0xD0, 0, word, ~word << 1); break;
    case STRING: word < 32 ? write_word(out, 0xA0 + word, 0, 0) : write_shortest(out, 0xD9, 0, word, word); break;
    case LIST: word < 16 ? write_word(out, 0x90 + word, 0, 0) : write_shortest(out, 0xDC, 1, word, word); break;
    case MAP: word < 16 ? write_word(out, 0x80 + word, 0, 0) : write_shortest(out, 0xDE, 1, word, word); break;
    case EXTENSION:
        if (word <= 16 && __builtin_popcountll(word) == 1)
            write_word(out, 0xD4 + __builtin_ctzll(word), 0, 0);
        else
            write_shortest(out, 0xC7, 0, word, word);
        write_word(out, token.code, 0, 0);
    }
}

ALWAYS_INLINE void write_token(Buffer *out, Token token) {
    write_head(out, token);
    if (token.data)
        append(out, token.data, token.word);
}
