/** The selected language, and text and numbers in it. */
import type { LocalizedText, Manifest } from "../../protocol/manifest";
import { ENGLISH } from "./english";

export type TextsByLanguage = Record<string, Partial<typeof ENGLISH>>;

/** The built-in texts, as far as they are loaded. Each part of the page adds its own. */
const MESSAGES: TextsByLanguage = { en: ENGLISH, de: {}, fr: {} };
const pendingImports: Record<string, () => Promise<typeof ENGLISH>> = {
  de: async () => (await import("./german")).GERMAN,
  fr: async () => (await import("./french")).FRENCH,
};
const RIGHT_TO_LEFT_SCRIPT = /Adlm|Arab|Hebr|Mand|Nkoo|Rohg|Samr|Syrc|Thaa/;
/** Right-to-left text would reverse the groups of a telephone number. */
const GROUPED_NUMBER = /[+(]*\d[\d\s()./:-]*\d/g;
export type MessageKey = keyof typeof ENGLISH;

let languages = Object.keys(MESSAGES);
/** The language of the questions, which the page's own texts may lack. */
let language = "en";
let pageLanguage = "en";
/** The manifest's texts in `pageLanguage`. They precede the built-in ones. */
let translatedTexts: Record<string, string> | undefined;
let isRightToLeft = false;
/** `pageLanguage` with the browser's region, for numbers and times. */
let locale = "en";

function getBaseLanguage(tag: string): string {
  return tag.split("-")[0]!;
}

/** A link or a manifest can have a tag that `Intl` refuses. */
function parseTag(tag: string): Intl.Locale | undefined {
  try {
    return new Intl.Locale(tag).maximize();
  } catch {
    return undefined;
  }
}

/** Returns the one of `tags` in the language of `preferredTag` that best fits its script and region. */
function findClosestTag(tags: string[], preferredTag: string): string | undefined {
  const variants = tags.filter((tag) => getBaseLanguage(tag) === getBaseLanguage(preferredTag));
  const preferred = parseTag(preferredTag);
  return (
    variants.find((tag) => tag.toLowerCase() === preferredTag.toLowerCase()) ??
    variants.find((tag) => parseTag(tag)?.baseName === preferred?.baseName) ??
    variants.find((tag) => parseTag(tag)?.script === preferred?.script) ??
    variants[0]
  );
}

export function getLanguage(): string {
  return language;
}

export function listLanguages(): string[] {
  return languages;
}

export function getLanguageName(tag: string): string {
  if (!parseTag(tag)) return tag;
  const name = new Intl.DisplayNames(tag, { type: "language" }).of(tag) ?? tag;
  return name.replace(/^./u, (initial) => initial.toLocaleUpperCase(tag));
}

export function addTexts(textsByLanguage: TextsByLanguage = {}): void {
  for (const [base, texts] of Object.entries(textsByLanguage))
    Object.assign(MESSAGES[base]!, texts);
}

export async function loadTexts(base: string): Promise<void> {
  addTexts({ [base]: (await pendingImports[base]?.()) ?? {} });
  delete pendingImports[base];
}

/**
 * Selects the first of `preferredTags` that the page or the questions of `manifest` have. If its
 * texts need `loadTexts` first, the page's texts keep their language, and that one is returned.
 */
export function selectLanguage(
  preferredTags: readonly string[],
  manifest?: Manifest,
): string | undefined {
  const manifestTags = manifest?.questions.flatMap(({ text }) => Object.keys(text)) ?? [];
  const translations = manifest?.presentation?.translations ?? {};
  manifestTags.push(...Object.keys(translations));
  const listVariants = (base: string) => {
    const tags = [...new Set(manifestTags.filter((tag) => getBaseLanguage(tag) === base))];
    return tags.length > 1 ? tags : [base];
  };
  const bases = new Set([...Object.keys(MESSAGES), ...manifestTags.map(getBaseLanguage)]);
  languages = [...bases].flatMap(listVariants);
  language = [...preferredTags, "en"].map((tag) => findClosestTag(languages, tag)).find(Boolean)!;
  // A translation replaces the built-in texts of its language.
  const findPageTag = (tag: string) =>
    findClosestTag(Object.keys(translations), tag) ?? findClosestTag(Object.keys(MESSAGES), tag);
  const pageTag = [...preferredTags, "en"].map(findPageTag).find(Boolean)!;
  if (pendingImports[getBaseLanguage(pageTag)]) return getBaseLanguage(pageTag);
  pageLanguage = pageTag;
  translatedTexts = translations[pageLanguage];
  isRightToLeft = RIGHT_TO_LEFT_SCRIPT.test(parseTag(pageLanguage)?.script ?? "");
  const regionalTag = [...navigator.languages, pageLanguage].find(
    (tag) => getBaseLanguage(tag) === getBaseLanguage(pageLanguage) && parseTag(tag),
  );
  // The letters have these digits and this calendar in every language.
  locale = `${new Intl.Locale(regionalTag ?? "en", { numberingSystem: "latn", calendar: "gregory" })}`;
  document.documentElement.lang = pageLanguage;
  document.documentElement.dir = isRightToLeft ? "rtl" : "ltr";
  return undefined;
}

export function getText(key: MessageKey, values: Record<string, string | number> = {}): string {
  const text =
    translatedTexts?.[`page.${key}`] ?? (MESSAGES[getBaseLanguage(pageLanguage)] ?? ENGLISH)[key]!;
  return text.replace(/\{(\w+)\}/g, (_, name: string) => {
    const value = (values[name] ?? "").toLocaleString(locale);
    return isRightToLeft ? `\u2068${value}\u2069` : value;
  });
}

/** Like `localizeText`, for a text with telephone numbers. */
export function localizeHelpline(text: LocalizedText): ReturnType<typeof localizeText> {
  const localized = localizeText(text);
  return { ...localized, children: localized.children.replace(GROUPED_NUMBER, "\u2066$&\u2069") };
}

/** Returns element properties that show a manifest's text, marked with its language. */
export function localizeText(text: LocalizedText): { lang: string; dir: "auto"; children: string } {
  const tags = Object.keys(text);
  const findTag = (preferredTag: string) => findClosestTag(tags, preferredTag);
  const tag = findTag(language) ?? findTag(pageLanguage) ?? findTag("en") ?? tags[0]!;
  return { lang: tag, dir: "auto", children: text[tag]! };
}

export function formatNumber(value: number): string {
  return value.toLocaleString(locale);
}

export function formatDateTime(timeMs: number, hasSeconds = false): string {
  return new Date(timeMs).toLocaleString(locale, {
    year: "numeric",
    month: "short",
    day: "numeric",
    hour: "numeric",
    minute: "2-digit",
    second: hasSeconds ? "2-digit" : undefined,
    timeZoneName: "short",
  });
}

export function getLocale(): string {
  return locale;
}
