import { hex } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import { deleteScannedCodes, loadScannedCodes, saveScannedCodes } from "./scanned-code-storage";

/**
 * Returns one code for each registrar, or "" for a missing one: those of the link, and those of the
 * same voter's letters that were scanned just before. A complete set is never stored.
 */
export function combineScannedCodes(election: Election, parameters: URLSearchParams): string[] {
  const linkedCodes = parameters.getAll("code");
  if (!linkedCodes.some(Boolean)) return [];
  const owner = `${hex.encode(election.id)}/${parameters.get("voter")}`;
  const earlierCodes = loadScannedCodes(owner);
  const codes = election.manifest.registrars.map(
    (_, index) => linkedCodes[index] || earlierCodes[index] || "",
  );
  const hasEarlierCode = codes.some((code, index) => code && !linkedCodes[index]);
  if (codes.includes("")) saveScannedCodes(owner, codes, hasEarlierCode);
  else deleteScannedCodes();
  return codes;
}
