import { SCALAR_FIELD } from "../../protocol/group";

/** Returns `factor·base^k` for `k` in `0..count-1`. */
export function listPowers(base: bigint, count: number, factor = 1n): bigint[] {
  const powers = [];
  for (let power = SCALAR_FIELD.create(factor); powers.length < count;) {
    powers.push(power);
    power = SCALAR_FIELD.mul(power, base);
  }
  return powers;
}

export function multiplyScalars(factors: bigint[]): bigint {
  return factors.reduce((product, factor) => SCALAR_FIELD.mul(product, factor), 1n);
}
