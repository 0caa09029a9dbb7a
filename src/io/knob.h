#pragma once
#include <cstdlib>
inline long knob(const char* name, long usual) { const char* v = getenv(name); return v ? atol(v) : usual; }
#define KNOB(name, usual) ([] { static const long v = knob(name, usual); return v; }())
