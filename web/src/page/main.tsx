import { render } from "preact";
import { Application } from "./application";
import { trackTaps } from "./components/repeated-tap";
import { expireLinks } from "./link-expiry";
import { SESSION_CHANNEL } from "./session-channel";
import { expireScannedCodes } from "./vote/scanned-code-storage";

trackTaps();
expireScannedCodes();
SESSION_CHANNEL?.addEventListener("message", expireLinks);
// A host that sends no frame-ancestors header must not expose voters to clickjacking.
if (window.top === window.self) render(<Application />, document.getElementById("root")!);
