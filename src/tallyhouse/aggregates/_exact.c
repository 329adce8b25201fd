/* Adds floats without rounding, in one fixed-point number wide enough for them all. */

#include "../native.h"

/* Each limb stands for 32 bits, from 2^-1074 up, and has 31 to spare so that carries can wait. */
#define LIMBS 68
#define LEAST_EXPONENT -1074

static void add(int64_t *limbs, uint64_t bits) {
    int biased = bits >> 52 & 0x7FF, place = biased ? biased - 1 : 0;
    uint64_t digits = (bits & (((uint64_t)1 << 52) - 1)) | (uint64_t)(biased != 0) << 52;
    unsigned __int128 shifted = (unsigned __int128)digits << place % 32;
    int64_t sign = bits >> 63 ? -1 : 1;
    for (int k = 0; k < 3; k++)
        limbs[place / 32 + k] += sign * (uint32_t)(shifted >> 32 * k);
}

static PyObject *total(PyObject *module, PyObject *args) {
    BORROWED(numbers);
    if (!PyArg_ParseTuple(args, "y*", &numbers))
        return NULL;
    REQUIRE(COUNT(numbers, double) < INT32_MAX);
    int64_t limbs[LIMBS] = {0}, carry = 0;
    for (size_t i = 0; i < COUNT(numbers, double); i++)
        add(limbs, AT(numbers, uint64_t, i));
    uint32_t words[LIMBS];
    for (int k = 0; k < LIMBS; k++, carry >>= 32)
        words[k] = carry += limbs[k];
    int low = 0;
    while (low < LIMBS - 1 && !words[low])
        low++;
    return Py_BuildValue("(y#i)", words + low, (Py_ssize_t)(LIMBS - low) * 4, LEAST_EXPONENT + 32 * low);
}

static PyMethodDef functions[] = {{"total", total, METH_VARARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_exact", .m_methods = functions};

PyMODINIT_FUNC PyInit__exact(void) { return PyModule_Create(&definition); }
