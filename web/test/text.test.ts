import assert from "node:assert/strict";
import { test } from "node:test";
import { formatNumber, selectLanguage } from "../src/page/text";

test("numbers are formatted if the browser's locale is not a valid tag", () => {
  Object.defineProperties(globalThis, {
    navigator: { value: { languages: ["en-US@posix"] } },
    document: { value: { documentElement: {} } },
  });

  selectLanguage(navigator.languages);

  assert.equal(formatNumber(1234), "1,234");
});
