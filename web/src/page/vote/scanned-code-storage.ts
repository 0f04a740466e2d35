/**
 * Keeps an incomplete set of scanned codes briefly, because a phone opens each letter's QR code in
 * a new tab. Only a cookie expires while the page is closed, but the host sees it. So the cookie
 * holds a one-time pad, and localStorage the encrypted codes.
 */
import { hex } from "../../protocol/encoding";
import { accessStorage } from "../storage";

const STORAGE_KEY = "mixvote/v1/scanned-codes";
const PAD_COOKIE_PREFIX = "mixvote-v1-pad=";
const LIFETIME_SECONDS = 10 * 60;

interface EncryptedCodes {
  owner: string;
  ciphertext: string;
  expiryTimeMs: number;
}

/** If `codes` include one that was loaded from the storage, `keepsExpiry` must be true. */
export function saveScannedCodes(owner: string, codes: string[], keepsExpiry: boolean): void {
  const plaintext = new TextEncoder().encode(JSON.stringify(codes));
  const timeMs = Date.now();
  const expiryTimeMs = keepsExpiry
    ? (readEncryptedCodes()?.expiryTimeMs ?? timeMs)
    : timeMs + LIFETIME_SECONDS * 1000;
  accessStorage(() => {
    const pad = crypto.getRandomValues(new Uint8Array(plaintext.length));
    const ciphertext = hex.encode(applyPad(plaintext, pad));
    writePadCookie(hex.encode(pad), Math.floor((expiryTimeMs - timeMs) / 1000));
    localStorage.setItem(STORAGE_KEY, JSON.stringify({ owner, ciphertext, expiryTimeMs }));
  });
  expireScannedCodes();
}

export function loadScannedCodes(owner: string): string[] {
  const stored = readEncryptedCodes();
  if (stored?.owner !== owner || stored.expiryTimeMs <= Date.now()) return [];
  const decryptCodes = (): string[] => {
    const cookie = document.cookie.split("; ").find((text) => text.startsWith(PAD_COOKIE_PREFIX));
    if (cookie === undefined) return [];
    const pad = hex.decode(cookie.slice(PAD_COOKIE_PREFIX.length));
    return JSON.parse(new TextDecoder().decode(applyPad(hex.decode(stored.ciphertext), pad)));
  };
  return accessStorage(decryptCodes) ?? [];
}

export function deleteScannedCodes(): void {
  accessStorage(() => {
    localStorage.removeItem(STORAGE_KEY);
    writePadCookie("", 0);
  });
}

/** Deletes the scanned codes now if they have expired, and otherwise when they do. */
export function expireScannedCodes(): void {
  const remainingMs = (readEncryptedCodes()?.expiryTimeMs ?? 0) - Date.now();
  if (remainingMs > 0) setTimeout(expireScannedCodes, remainingMs);
  else deleteScannedCodes();
}

function readEncryptedCodes(): EncryptedCodes | undefined {
  return accessStorage(() => JSON.parse(localStorage.getItem(STORAGE_KEY) ?? ""));
}

function writePadCookie(value: string, lifetimeSeconds: number): void {
  const secureAttribute = location.protocol === "https:" ? "; Secure" : "";
  document.cookie = `${PAD_COOKIE_PREFIX}${value}; Max-Age=${lifetimeSeconds}; SameSite=Strict${secureAttribute}`;
}

function applyPad(bytes: Uint8Array, pad: Uint8Array): Uint8Array {
  return bytes.map((byte, index) => byte ^ (pad[index] ?? 0));
}
