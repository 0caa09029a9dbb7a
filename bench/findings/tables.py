"""The tables of docs/findings.md and of its data. Each goes between `<!-- NAME -->` and `<!-- end -->`."""
import json
import math
import re
from statistics import geometric_mean, median

from cases import (COLUMNS, CONDITIONS, DEEP, GENTLE, HTSIM_MICROSECONDS, PLACEMENTS, POLICIES,
                   REAL_FILES, TARGET_COLUMNS)

PROMISED_OVERLOAD_MS = 2
WORKS = {"permutation": "permutation", "halving-doubling": "buckets"}


class Results:
    def __init__(self, rows):
        self.rows = rows
        for row in rows:
            row.setdefault("column", row["policy"])

    def where(self, study, **labels):
        return [row for row in self.rows if row["study"] == study
                and all(row.get(name) == value for name, value in labels.items())]

    def values(self, study, label, **labels):
        return sorted({row[label] for row in self.where(study, **labels)})


def slowdowns(row, job=0):
    return sorted(math.inf if step is None else step for step in row["slowdowns"][job])


def p99(row, job=0):
    steps = slowdowns(row, job)
    return steps[math.ceil(0.99 * len(steps)) - 1]


def typical(rows):
    return median(map(p99, rows))


def number(value, digits=2):
    return "failed" if math.isinf(value) else f"{value:.{digits}f}"


def cell(rows, job=0):
    """The median seed, then the worst where it differs, and a star for an overload on any."""
    if not rows:
        return "-"
    values = [p99(row, job) for row in rows]
    middle, worst = number(median(values)), number(max(values))
    star = any((row["overload_ms"] or 0) > PROMISED_OVERLOAD_MS for row in rows)
    return middle + (f" ({worst})" if worst != middle else "") + ("\\*" if star else "")


def table(header, rows):
    lines = [header, ["---"] * len(header), *rows]
    return "".join("| " + " | ".join(map(str, line)) + " |\n" for line in lines)


def conditions_of(results, study):
    """A study that has not been run again lacks the conditions that were added since."""
    return [(name, words) for name, words in CONDITIONS.items()
            if results.where(study, condition=name)]


def policy_table(results, study, **labels):
    columns = [column for column in TARGET_COLUMNS if results.where(study, column=column)]
    return table(["", *columns], [
        [words, *(cell(results.where(study, condition=condition, column=column, **labels))
                  for column in columns)] for condition, words in conditions_of(results, study)])


def verdict(results):
    def figures(condition, work):
        of = {column: typical(results.where("target", condition=condition, work=work, column=column))
              for column in TARGET_COLUMNS}
        without = min(of["rotate"], of[GENTLE])
        return [number(of["weft"]), number(without), f"**{1 - of['weft'] / without:.0%}**"
                .replace("-0%", "0%"), number(min(of["reps"], of[DEEP]))]

    header = [word for words in WORKS.values()
              for word in (f"{words}: weft", "no feedback", "time saved", "reps")]
    return table(["", *header], [
        [words, *(figure for work in WORKS for figure in figures(condition, work))]
        for condition, words in conditions_of(results, "target")])


def resent(results):
    def share(condition, column):
        rows = results.where("target", work="permutation", condition=condition, column=column)
        return f"{max(row['retransmitted_packets'] / row['data_packets'] for row in rows):.2%}"

    return table(["packets sent again", *COLUMNS], [
        [CONDITIONS[condition], *(share(condition, column) for column in COLUMNS)]
        for condition in ("healthy", "slow", "few")])


def other_tenant(results):
    return table(["the other tenant, beside", *COLUMNS], [
        [words, *(cell(results.where("target", work=work, condition="tenants", column=column), 1)
                  for column in COLUMNS)] for work, words in WORKS.items()])


def paths(results):
    counts = results.values("paths", "paths")
    return table(["paths in use", *counts], [
        [f"{column}, {words}", *(cell(results.where("paths", column=column, condition=condition,
                                                    paths=count)) for count in counts)]
        for condition, words in (("few", "healthy"), ("few-faults", "4 mixed faults"))
        for column in COLUMNS if results.where("paths", column=column)])


def ecmp_flows(results):
    counts = results.values("flows", "flows")
    return table(["ECMP's flows for each pair of hosts", *counts], [
        [words, *(cell(results.where("flows", work=work, flows=count)) for count in counts)]
        for work, words in WORKS.items()])


def stability_cell(results, **labels):
    """The worst of all its runs, healthy and then with slow links."""
    worst = [max(map(p99, results.where("stability", condition=condition, **labels)), default=None)
             for condition in ("healthy", "slow")]
    return "-" if None in worst else " / ".join(map(number, worst))


def gains_by_age(results):
    ages = results.values("stability", "age")
    return table(["both gains", *(f"age +{age}" for age in ages)], [
        [f"x{factor}", *(stability_cell(results, hosts=512, share=factor, weight=factor, age=age)
                         for age in ages)]
        for factor in results.values("stability", "share", age=ages[-1])])


def gains_by_hosts(results):
    factors = results.values("stability", "share", hosts=128)
    ages = results.values("stability", "age")[2:]
    return table(["hosts", *(f"gains x{factor}" for factor in factors),
                  *(f"age +{age}" for age in ages)], [
        [f"{hosts:,}", *(stability_cell(results, hosts=hosts, share=factor, weight=factor, age=0)
                         for factor in factors),
         *(stability_cell(results, hosts=hosts, share=1, weight=1, age=age) for age in ages)]
        for hosts in results.values("stability", "hosts")])


def each_gain(results):
    factors = results.values("stability", "share", weight=1)
    return table(["alone", *(f"x{factor}" for factor in factors)], [
        [f"`{name}_gain`", *(stability_cell(results, hosts=512, age=0, **{name: factor, other: 1})
                             for factor in factors)]
        for name, other in (("share", "weight"), ("weight", "share"))])


def rivals(results):
    def row_for(policy):
        runs = {}
        for row in results.where("rivals", policy=policy):
            runs.setdefault(json.dumps(row["settings"]), []).append(p99(row))
        means = {settings: geometric_mean(values) for settings, values in runs.items()}
        default = means.pop("{}")
        best = [f"`{name}={value}` {number(means[settings])}"
                for settings in sorted(means, key=means.get)[:3]
                for name, value in json.loads(settings).items()]
        return [policy, number(default), len(means), ", ".join(best)]

    return table(["", "as shipped", "changes tried", "the best three"], map(row_for, POLICIES[1:]))


def htsim(results):
    def times(name, policy):
        rows = results.where("htsim", file=f"sim-permutation-{name}", policy=policy)
        return ", ".join(f"{row['seconds'] * 1e6:.0f}" for row in rows)

    return table(["microseconds", "htsim's NSCC", "weft, each seed", "rotate, each seed"], [
        [name, theirs, times(name, "weft"), times(name, "rotate")]
        for name, theirs in HTSIM_MICROSECONDS.items()])


def judged(results):
    def row_for(name, column):
        rows = results.where("judged", file=name, column=column)
        clear = [last - at for row in rows for at, _, last in row["faults"] if last is not None]
        by_seed = ["/".join(number(p99(row, job), 3) for job in range(len(row["slowdowns"])))
                   for row in rows]
        missed = ["; ".join(f"seed {row['seed']}: {miss}"
                            for row in rows for miss in row.get(kind, []))
                  or "none" for kind in ("limits_missed", "aims_missed")]
        return [name if column == "weft" else f"{name}, under {column}", ", ".join(by_seed),
                max(row["overload_ms"] for row in rows),
                number(max(clear) * 1e3) if clear else "-", *missed]

    return table(["", "p99, each seed", "overload, ms", "onset to last packet, ms", "limits missed",
                  "aims missed"],
                 [row_for(name, column) for column in ("weft", "rotate", GENTLE)
                  for name in results.values("judged", "file", column=column)])


def against_real(results):
    def row_for(name):
        runs = [results.where(study, file=name) for study in ("simulated", "real")]
        listed = [", ".join(number(p99(row), 3) for row in rows) or "not run" for rows in runs]
        gaps = [p99(real) / p99(simulated) - 1 for simulated, real in zip(*runs)]
        return [name, *listed, f"{max(gaps, key=abs):+.1%}" if gaps else "-"]

    return table(["p99, each seed", "simulated", "real processes", "largest gap"],
                 map(row_for, REAL_FILES))


TABLES = {
    **{make.__name__: make for make in (verdict, resent, other_tenant, paths, ecmp_flows,
                                        gains_by_age, gains_by_hosts, each_gain, rivals, htsim,
                                        judged, against_real)},
    **{work: lambda results, work=work: policy_table(results, "target", work=work)
       for work in WORKS},
    **{name: lambda results, name=name: policy_table(results, "placement", placement=name)
       for name in PLACEMENTS},
}


def fill_tables(document, results):
    return re.sub(r"(?s)<!-- (\S+) -->\n.*?<!-- end -->",
                  lambda found: f"<!-- {found[1]} -->\n\n{TABLES[found[1]](results)}\n<!-- end -->",
                  document)
