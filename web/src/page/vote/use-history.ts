import { useLayoutEffect } from "preact/hooks";

/** Calls `handleState` when the browser's Back or Forward button stays within this section. */
export function useHistory(handleState: (state: unknown) => void): void {
  useLayoutEffect(() => {
    const fragment = location.hash;
    const handleEvent = ({ state }: PopStateEvent) =>
      location.hash === fragment && handleState(state);
    addEventListener("popstate", handleEvent);
    return () => removeEventListener("popstate", handleEvent);
  }, []);
}
