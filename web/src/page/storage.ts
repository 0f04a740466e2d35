/** The browser's storage. It holds public data only, without a choice or a code. */
const KEY_PREFIX = "mixvote/v1/";

/** A browser may deny storage; voting then works for as long as the page stays open. */
export function accessStorage<T>(action: () => T): T | undefined {
  try {
    return action();
  } catch {
    return undefined;
  }
}

/** The keys under `prefix` of a Web Storage area. After any failure it continues in memory. */
export class StorageArea {
  private readonly writtenValues = new Map<string, string>();
  private readonly prefix: string;
  hasFailed = false;

  constructor(
    private readonly getStorage: () => Storage,
    prefix = "",
  ) {
    this.prefix = KEY_PREFIX + prefix;
  }

  readValues(): Map<string, string> {
    const readStorage = (storage: Storage) =>
      new Map(
        Array.from({ length: storage.length }, (_, index) => storage.key(index) ?? "")
          .filter((key) => key.startsWith(this.prefix))
          .map((key) => [key.slice(this.prefix.length), storage.getItem(key) ?? ""]),
      );
    return this.runAction(readStorage) ?? this.writtenValues;
  }

  /** An undefined `value` deletes the key. */
  writeValue(key: string, value: string | undefined): void {
    if (value === undefined) {
      this.writtenValues.delete(key);
      this.runAction((storage) => storage.removeItem(this.prefix + key));
    } else {
      this.writtenValues.set(key, value);
      this.runAction((storage) => storage.setItem(this.prefix + key, value));
    }
  }

  private runAction<T>(action: (storage: Storage) => T): T | undefined {
    try {
      return this.hasFailed ? undefined : action(this.getStorage());
    } catch {
      this.hasFailed = true;
      return undefined;
    }
  }
}

const preferences = new StorageArea(() => localStorage);
const tabPreferences = new StorageArea(() => sessionStorage);

/** All tabs share the language, because a phone opens each letter in a new one. */
export function saveLanguage(language: string | undefined): void {
  preferences.writeValue("language", language);
}

/** The letter's link leaves the address at once, so the tab keeps its language for a reload. */
export function saveLetterLanguage(language: string | undefined): void {
  tabPreferences.writeValue("language", language);
}

export function loadLetterLanguage(): string {
  return tabPreferences.readValues().get("language") ?? "";
}

export function loadLanguage(): string {
  return preferences.readValues().get("language") ?? "";
}
