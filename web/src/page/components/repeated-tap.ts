/** Keeps a repeated tap or click from pressing whatever the next screen has at that position. */
const BLOCK_DURATION_MS = 1500;
const BLOCK_RADIUS_PX = 48;
/** A screen can follow its tap by as long as a lookup takes. */
const MAXIMUM_TAP_AGE_MS = 30_000;

let lastTap: MouseEvent | undefined;
let overlay: HTMLElement | undefined;

export function trackTaps(): void {
  // A click from the keyboard has no count and no position.
  addEventListener("click", (event) => (lastTap = event.detail > 0 ? event : undefined), true);
  for (const type of ["pointermove", "pointerdown"] as const) {
    addEventListener(type, ({ clientX, clientY }) => {
      if (
        !lastTap ||
        Math.hypot(clientX - lastTap.clientX, clientY - lastTap.clientY) <= BLOCK_RADIUS_PX
      )
        return;
      lastTap = undefined;
      overlay?.remove();
    });
  }
}

/** Covers the position of the last tap, until the pointer leaves it or BLOCK_DURATION_MS pass. */
export function blockRepeatedTap(): void {
  overlay?.remove();
  if (!lastTap || performance.now() - lastTap.timeStamp > MAXIMUM_TAP_AGE_MS) return;
  const element = (overlay = document.createElement("div"));
  Object.assign(element.style, {
    position: "fixed",
    left: `${lastTap.clientX - BLOCK_RADIUS_PX}px`,
    top: `${lastTap.clientY - BLOCK_RADIUS_PX}px`,
    padding: `${BLOCK_RADIUS_PX}px`,
    webkitTapHighlightColor: "transparent",
  });
  // Without a listener, a phone redirects the tap to the nearest control. This one keeps the focus.
  element.addEventListener("mousedown", (event) => event.preventDefault());
  document.body.append(element);
  setTimeout(() => element.remove(), BLOCK_DURATION_MS);
}
