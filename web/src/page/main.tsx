import { render } from "preact";
import { Application } from "./application";
import { trackTaps } from "./components/repeated-tap";
import { expireScannedCodes } from "./vote/scanned-code-storage";

trackTaps();
expireScannedCodes();
// A host that sends no frame-ancestors header must not expose voters to clickjacking.
if (window.top === window.self) render(<Application />, document.getElementById("root")!);
