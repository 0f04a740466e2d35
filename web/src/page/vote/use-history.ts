import { useLayoutEffect } from "preact/hooks";

/** Calls `handleState` when the browser's Back or Forward button stays within this section. */
export function useHistory<State>(handleState: (state: State | null) => void): void {
  useLayoutEffect(() => {
    const fragment = location.hash;
    const handleEvent = ({ state }: PopStateEvent) =>
      location.hash === fragment && handleState(state);
    addEventListener("popstate", handleEvent);
    return () => removeEventListener("popstate", handleEvent);
  }, []);
}
