/* The extension module. setup.py compiles it once for each instruction set, as MODULE_NAME. */
#include "binding.h"
#include "vector.h"
#include "rows.h"
#include "panels.h"
#include "multiply.h"
#include "attention.h"
#include "layers.h"
#include "numerics.h"

/* Returns how many of the architecture's instruction sets, scalar included, this CPU runs. */
KERNEL(count_supported_isas, "") {
#if defined(__x86_64__)
#define HAS __builtin_cpu_supports
    bool has_avx2 = HAS("avx2") && HAS("fma") && HAS("bmi2");
    bool has_avx512 =
        has_avx2 && HAS("avx512f") && HAS("avx512bw") && HAS("avx512dq") && HAS("avx512vl");
    RETURN(1 + has_avx2 + has_avx512 + (has_avx512 && HAS("avx512bf16")));
#elif defined(__aarch64__)
    RETURN(2);
#else
    RETURN(1);
#endif
}

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, Py_STRINGIFY(MODULE_NAME),
                                 .m_methods = methods};

PyMODINIT_FUNC JOIN(PyInit_, MODULE_NAME)(void) { return PyModuleDef_Init(&definition); }
