import { useLayoutEffect, useState } from "preact/hooks";

/** Returns the device's time, and renders the component again every second. */
export function useClock(): number {
  const [, setTimeMs] = useState(0);
  useLayoutEffect(() => {
    const timer = setInterval(() => setTimeMs(Date.now()), 1000);
    return () => clearInterval(timer);
  }, []);
  return Date.now();
}
