"""Sums and averages that their types cannot hold exactly, and the wide reference that judges them.

The rules are those of "Inexact sums" in docs/soak.md. Both the audit and the outside check use them.
"""
import math
from dataclasses import dataclass

import numpy as np

# The digits, the smallest denormal and the bits of the greatest value. uint16 stands for bfloat16.
FLOATS = {"uint16": (8, 2.0 ** -133, 0x7F7F), "float16": (11, 2.0 ** -24, 0x7BFF),
          "float32": (24, 2.0 ** -149, 0x7F7FFFFF), "float64": (53, 2.0 ** -1074, 0x7FEFFFFFFFFFFFFF)}
TYPES = [*FLOATS, "int32", "int64", "uint8"]
# What the ranks hold at one index.
NORMAL, EQUAL, HUGE, OPPOSED, TINY, NOT_FINITE = range(6)
LEAST_ELEMENTS_FOR_RMS = 4096


def widen(stored: np.ndarray) -> np.ndarray:
    if stored.dtype == np.uint16:
        stored = (stored.astype(np.uint32) << 16).view(np.float32)
    return stored.astype(np.longdouble if stored.dtype == np.float64 else np.float64)


def narrow(values: np.ndarray, name: str) -> np.ndarray:
    if name != "uint16":
        return values.astype(name)
    bits = values.astype(np.float32).view(np.uint32)
    return ((bits + 0x7FFF + (bits >> 16 & 1)) >> 16).astype(np.uint16)


@dataclass(frozen=True)
class Inexact:
    """One reduction of `count` elements from each of `ranks` ranks."""
    seed: int
    type: str
    ranks: int
    count: int
    is_average: bool
    is_auto: bool = True

    def kinds(self) -> np.ndarray:
        drawn = np.random.default_rng([self.seed, 0]).integers(0, 16, self.count, np.uint8)
        return np.where(drawn > NOT_FINITE, NORMAL, drawn)

    def input(self, rank: int) -> np.ndarray:
        size = np.dtype(self.type).itemsize
        word, rng = np.dtype(f"u{size}").type, np.random.default_rng([self.seed, 2, rank])
        common, own = (np.frombuffer(each.bytes(self.count * size), word)
                       for each in (np.random.default_rng([self.seed, 1]), rng))
        sign = word(1 << 8 * size - 1)
        if self.type in FLOATS:
            # Magnitudes are in the order of their bits. After the greatest come infinity, and then the NaNs.
            greatest, fraction = word(FLOATS[self.type][2]), own & word((1 << FLOATS[self.type][0] - 1) - 1)
            normal = narrow(rng.standard_normal(self.count), self.type).view(word)
            not_finite = np.where(common & word(1), common & sign, own & (sign | word(1))) | greatest + word(1)
            words = [normal, common & sign | np.minimum(common & ~sign, greatest),
                     common & sign | greatest - fraction, own & sign | greatest - fraction, own & sign | fraction,
                     np.where(own & word(15) < 3, not_finite, normal)]
        else:
            huge = word(np.iinfo(self.type).max) - (own & word(3))
            words = [own, common, np.where(common & sign, huge, ~huge), np.where(own & sign, huge, ~huge),
                     (own & word(7)) - word(4), own]
        return np.choose(self.kinds(), words).view(self.type)

    def flaws(self, output: np.ndarray, first: int = 0) -> dict[str, str]:
        """What is wrong with the elements from `first` on, by rule: "element" or "rms"."""
        part = slice(first, first + output.size)
        inputs = [self.input(rank)[part] for rank in range(self.ranks)]
        if self.type not in FLOATS:
            right = self.integer_result(inputs)
            return wrong_element(output == right, output, right)
        with np.errstate(invalid="ignore", over="ignore"):
            return self.float_flaws(inputs, widen(output), self.kinds()[part])

    def integer_result(self, inputs: list[np.ndarray]) -> np.ndarray:
        if not self.is_average:
            return np.sum(inputs, axis=0, dtype=self.type)
        quotients, remainders = (each.sum(axis=0) for each in np.divmod(np.array(inputs, np.int64), self.ranks))
        floor = quotients + remainders // self.ranks
        return (floor + ((floor < 0) & (remainders % self.ranks > 0))).astype(self.type)

    def float_flaws(self, inputs: list[np.ndarray], got: np.ndarray, kinds: np.ndarray) -> dict[str, str]:
        digits, least, greatest_bits = FLOATS[self.type]
        divisor = self.ranks if self.is_average else 1
        exact, magnitude = sum(map(widen, inputs)) / divisor, sum(abs(widen(each)) for each in inputs) / divisor
        roundings = max(4 if self.is_auto else 1, (self.ranks - 1).bit_length() + self.is_average)
        greatest = widen(np.array([greatest_bits], f"u{inputs[0].itemsize}").view(self.type))
        # At the top of their range, partial sums give up their last bit for more range.
        allowed = np.where(magnitude > greatest / 2 ** (self.ranks - 1).bit_length(), max(4, roundings), roundings)
        tolerance = allowed * (magnitude * 2.0 ** -digits + exact.dtype.type(least) / 2)
        if self.is_average:
            last_place = np.maximum(np.ldexp((exact != 0).astype(exact.dtype), np.frexp(exact)[1] - digits), least)
            is_close = abs(got - exact) <= np.where(kinds == EQUAL, last_place, tolerance)
        else:  # Only a total that may itself overflow excuses an infinity, and only one of its sign.
            is_close = np.where(np.isinf(got), np.sign(got) * exact + tolerance > greatest, abs(got - exact) <= tolerance)
        is_same = (got == exact) | np.isnan(got) & np.isnan(exact)
        flaws = wrong_element(np.where(np.isfinite(exact), is_close, is_same), got, exact)

        got, exact = got[kinds == NORMAL], exact[kinds == NORMAL]
        error, least_error = (math.sqrt(np.sum((each - exact) ** 2)) for each in (got, widen(narrow(exact, self.type))))
        # A tree itself must pass, so its limit is raised by six standard deviations of the estimate.
        limit = 2 if self.is_auto and digits < 16 else 1.15 * math.sqrt(roundings)
        if got.size >= LEAST_ELEMENTS_FOR_RMS and error > limit * least_error:
            flaws["rms"] = f"the RMS error is {np.divide(error, least_error):.2f} times that of one rounding, over {limit:.2f}"
        elif got.size >= LEAST_ELEMENTS_FOR_RMS and abs(np.sum(abs(got) - abs(exact))) > 0.2 * error * math.sqrt(got.size):
            flaws["rms"] = "the errors lean to one side, so some rounding is not to the nearest"
        return flaws


def wrong_element(is_right: np.ndarray, got: np.ndarray, right: np.ndarray) -> dict[str, str]:
    if is_right.all():
        return {}
    at = np.argmin(is_right)
    return {"element": f"{np.sum(~is_right)} are wrong: number {at} is {got[at]!s}, not {right[at]!s}"}
