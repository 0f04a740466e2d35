import type { ReplicaPool } from "../../client/replicas";
import { getText } from "../text";
import { useClock } from "./use-clock";

/** Says why a request is taking time. Only the countdown is hidden from screen readers. */
export function WaitText({ replicas }: { replicas?: ReplicaPool }) {
  const nowMs = useClock();
  if (!replicas?.isOverloaded()) return <>{getText("loading")}</>;
  const seconds = Math.ceil((replicas.nextAttemptTimeMs - nowMs) / 1000);
  return (
    <>
      {getText("wait.busy")}{" "}
      <span aria-hidden="true">{seconds > 0 && getText("wait.next", { seconds })}</span>
    </>
  );
}
