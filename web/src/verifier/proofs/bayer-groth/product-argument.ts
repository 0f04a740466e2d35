/** The product argument, in the symbols of docs/specification/shuffle.md. */
import { type Point, SCALAR_FIELD } from "../../../protocol/group";
import { sumPoints, sumTerms, zipTerms } from "../../math/multiplication";
import { IDENTITY } from "../../math/points";
import { listPowers } from "../../math/scalars";
import { requireOpening } from "./commitment-key";
import type { Dimensions } from "./dimensions";
import type { ProofHead } from "./transcript";

type ZeroArgument = NonNullable<ProofHead["zero"]>;

function verifyZeroLeft(h: Point[], { cL0, e, kL, kLr }: ZeroArgument, cD: Point[], hSum: Point) {
  const cL = [cL0, ...cD.slice(1), hSum.negate()];
  requireOpening("zero.left", h, zipTerms(listPowers(e, cL.length), cL), kL, kLr);
}

function verifyZeroRight(h: Point[], { lambda, cRm, e, kR, kRr }: ZeroArgument, cP: Point[]) {
  const lambdaPowers = listPowers(lambda, cP.length).slice(1);
  const cR = [
    ...zipTerms(lambdaPowers, cP.slice(0, -1)).map((term) => sumTerms([term])),
    sumTerms(zipTerms(lambdaPowers, cP.slice(1))),
    cRm,
  ];
  requireOpening("zero.right", h, zipTerms(listPowers(e, cR.length).reverse(), cR), kR, kRr);
}

function verifyZeroProduct(h: Point[], zero: ZeroArgument, m: number) {
  const { omega, e, kL, kR, kZr } = zero;
  const cZ = zero.cZ.toSpliced(m + 1, 0, IDENTITY);
  const bilinearProduct = listPowers(omega, kL.length, omega).reduce(
    (sum, power, j) => SCALAR_FIELD.create(sum + power * kL[j]! * kR[j]!),
    0n,
  );
  requireOpening("zero.product", h, zipTerms(listPowers(e, cZ.length), cZ), [bilinearProduct], kZr);
}

function verifyProductOpening(h: Point[], { cV, t, kV, kVr }: ProofHead, cP: Point[]) {
  requireOpening("product.opening", h, zipTerms([1n, t], [cV[0]!, cP.at(-1)!]), kV, kVr);
}

function verifyProductChain(h: Point[], head: ProofHead, product: bigint) {
  const { cV, t, kV, kQr } = head;
  const kQ = [kV[0]!, ...head.kQ, t * product];
  const g = kQ.slice(1).map((next, j) => t * next - kQ[j]! * kV[j + 1]!);
  requireOpening("product.chain", h, zipTerms([1n, t], cV.slice(1)), g, kQr);
}

/** Includes the padding indexes. */
function computeProduct({ m, n }: Dimensions, { x, y, z }: ProofHead): bigint {
  let product = 1n;
  let xPower = 1n;
  for (let i = 0; i < m * n; i++) {
    product = SCALAR_FIELD.create(product * (y * BigInt(i) + xPower - z));
    xPower = SCALAR_FIELD.mul(xPower, x);
  }
  return product;
}

export function verifyProductArgument(h: Point[], dimensions: Dimensions, head: ProofHead): void {
  const { cA, cB, y, z, zero } = head;
  const hSum = sumPoints(h);
  const zhSum = hSum.multiplyUnsafe(z);
  const cD = cA.map((commitment, k) => commitment.multiplyUnsafe(y).add(cB[k]!).subtract(zhSum));
  const cP = [cD[0]!, ...(zero?.cP ?? [])];
  if (zero) {
    verifyZeroLeft(h, zero, cD, hSum);
    verifyZeroRight(h, zero, cP);
    verifyZeroProduct(h, zero, dimensions.m);
  }
  verifyProductOpening(h, head, cP);
  verifyProductChain(h, head, computeProduct(dimensions, head));
}
