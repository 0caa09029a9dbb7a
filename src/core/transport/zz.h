#pragma once
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
namespace weft::zz {
inline thread_local std::map<std::string, double> counts;
inline const char* path = getenv("ZZ");
inline void add(const char* a, const char* b = "", double n = 1) { if (path) counts[std::string(a) + "." + b] += n; }
inline void dump() { if (!path || counts.empty()) return; std::string s; for (auto& [k, v] : counts) s += k + " " + std::to_string(v) + "\n"; counts.clear(); FILE* f = fopen(path, "a"); fwrite(s.data(), 1, s.size(), f); fclose(f); }
inline double knob(const char* n, double d) { const char* v = getenv(n); return v ? atof(v) : d; }
}
#define KNOB(n, d) ([] { static const double v = zz::knob(#n, d); return v; }())
