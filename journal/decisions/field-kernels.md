# The shape of the field kernels

**Problem.** A mixing step needs about 3,200 field multiplications and squarings per ballot. The prototype's kernel was
at half its roofline on AVX-512 and far below it on AVX2.

**Roofline.** The Zen 5 vCPU runs at 3.2 GHz and retires 12.8 vector operations per ns, half of them multiplications
(measured with an assembly loop). About 260 operations for 8 lanes give 2.5 ns. Four lanes on Zen 3 give an estimated
5.7 ns.

**Tried.** Indicative ns per element: best samples of throwaway prototypes on that shared vCPU, the AVX2 column with
`-XX:UseAVX=2`. Runs vary by about 20%. The prototypes' code was not kept.

| Multiplication | AVX-512 | AVX2 |
| --- | --- | --- |
| 11 limbs of 24 bits in doubles with FMA, unrolled | 5.4-6.5 | 17-18 |
| The same with one Karatsuba level | 7.0-8.2 | 21 |
| The same as a loop over limbs | 5.4-6.0 | 14-15 |
| 9 signed limbs of 29 bits, unrolled | 6.4-8.5 | 19-21 |
| The same as a loop | 4.0-4.2 | 21 |
| Unsigned limbs, two in a `long`, unrolled | 6.2-6.6 | 10-10.5 |
| The same as a loop, one limb an iteration | 4.2-5.4 | 8.0-11 |
| **The same as a loop, two limbs an iteration** | 3.6-4.0 | 7.7-10 |

| Squaring | AVX-512 | AVX2 |
| --- | --- | --- |
| Doubles | 3.4-3.9 | 8.6-13 |
| Signed limbs | 2.9-3.4 | 14-15 |
| Unsigned, doubled operands | 3.4-3.6 | 7.1-7.3 |
| **Unsigned, doubled column sums** | 2.8-3.2 | 6.5-7.0 |

**Wrong guesses.**

- Doubles need the fewest operations and would also suit NEON, but two thirds of theirs compete for the two FMA pipes.
- Unrolling loses. C2 ignores the source order inside a basic block, computes products early and spills: the unrolled
  kernels had 100-120 stack accesses, the loop under 20.
- Fusing the reducing subtractions into the products (three more kernels) gained nothing: 0.95-1.03 of the time in
  interleaved runs. Only the subtraction before a multiplication was kept, because it removes a kernel and an array.
- On a Zen 3, which has only AVX2, the chosen multiplication takes 10.2-10.5 ns and the squaring 6.3 ns (three runs).
  One mask constant instead of two (10.1-13.4), a branch between the rounds (10.2-10.8), unrolling (10.5-16.4), no
  bounds checks (10.1-10.9) and 64-byte object alignment (10.9-11.5) did not help. `-XX:-OptoRegScheduling` gave
  9.0-9.9 ns but slowed the squaring to 7.2. Nine limbs and eight columns do not fit 16 registers.

**First choice** (until commit ae13c06). The bold rows. Unsigned limbs give one instruction per product on every x86 processor, and only logical
shifts, which AVX2 has. The price is a bias in each subtraction.

## Wider limbs

**Problem.** Counted exactly, that multiplication has 312 operations, and products were half of a step's profile. The
Vector API cannot reach the 52-bit multiplier of AVX-512 IFMA, but the floating-point unit has one as wide.

**Tried.** Nanoseconds per element on 8 busy Zen 5 vCPUs whose sibling hardware threads run other tenants: the median
of 800 interleaved samples, with the 5th percentile in brackets. Operation counts are for the multiplication.

| Limbs | Operations | Multiply, AVX-512 | Square, AVX-512 | Multiply, AVX2 | Square, AVX2 |
| --- | --- | --- | --- | --- | --- |
| 9 of 29 bits | 312 | 6.0 (4.1) | 4.9 (3.6) | 16.8 (12.5) | 10.0 (7.0) |
| 6 of 48 bits in doubles, shaped for 32 registers (commit b7cd163) | about 220 | 5.6 (3.7) | 4.3 (3.2) | 15.7 (12.3) | 10.4 (7.6) |
| The same, with the final carries in a loop of their own | about 220 | 6.2 (4.1) | 4.5 (3.5) | **13.6 (10.2)** | **9.1 (6.3)** |
| 5 of 52 bits: a wrapping product and an estimate (prototype) | about 195 | **4.4 (3.2)** | **3.7 (2.9)** | not run | not run |

With doubles, one fused multiply-add rounds a product to a multiple of 2^48 and a second recovers the error: four
dependent operations and a register copy. With 52-bit limbs, `vpmullq` gives the low 64 bits and one fused multiply-add
estimates the rest: three operations in two independent chains. AVX2 has no such multiplication. Both layouts leave
room to subtract without carries, so the two subtractions of a point addition are now part of its products.

**What failed.**

- Doubles on AVX-512. A third fewer operations promised a third less time. Whole fixed-base multiplications spent 6%
  less in the kernels in one comparison and took up to 27% longer in another. The compiled loop took 23.6 ns for 8
  lanes, and the same number of independent operations 15.3 ns (assembly loops): C2 emits dependent operations next to
  each other.
- Twenty other shapes of the same formulas (order of products, trees of sums, two or three loops, where a carry is
  scaled) took 0.93-1.36 of the first one's time. Two loops helped only the squaring, by 12%.
- Rows aligned to cache lines gained 4-6% of an addition's arithmetic. That needs `-XX:ObjectAlignmentInBytes=64` for
  the whole heap, and was not adopted.

On Zen 3 the doubles gained less than on Zen 5 restricted to AVX2: a decryption share, which is nearly all products, took
29-31 µs against 29-33 before.

**Choice.** The bold figures: one layout for each vector width, chosen when the process starts. Intel processors need
three micro-operations for `vpmullq`; none was available to measure. Without an FMA instruction `Math.fma` falls back to
`BigDecimal`, so the scalar kernels then use Dekker's product.

## Single elements

`Residue` first used one looped multiplication for both primes. A loop specialized to p made
`Point.multiply` only 11% faster, because C2 inlined it into the point formulas. Unrolled, and so too large to inline,
it gained 31% (indicative, interleaved runs).
