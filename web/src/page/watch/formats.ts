/** Figures that only the public count shows. */
import { formatDateTime, getLocale } from "../text";

export function formatPercentage(ratio: number, digitCount = 1): string {
  return ratio.toLocaleString(getLocale(), { style: "percent", minimumFractionDigits: digitCount });
}

/** Adds the date unless it is that of `referenceTimeMs`. */
export function formatTime(timeMs: number, referenceTimeMs: number): string {
  const date = new Date(timeMs);
  return date.toDateString() === new Date(referenceTimeMs).toDateString()
    ? date.toLocaleTimeString(getLocale())
    : formatDateTime(timeMs, true);
}

export function formatAge(ageMs: number): string {
  const format = new Intl.RelativeTimeFormat(getLocale());
  const seconds = Math.floor(ageMs / 1000);
  if (seconds < 120) return format.format(-seconds, "second");
  if (seconds < 7200) return format.format(-Math.floor(seconds / 60), "minute");
  return format.format(-Math.floor(seconds / 3600), "hour");
}
