using UnityEditor;

namespace RingKV
{
    /// <summary>Leaving play mode reloads no domain, so the game's writers would stay live without this hook.</summary>
    [InitializeOnLoad]
    static class PlayModeHook
    {
        static PlayModeHook()
        {
            EditorApplication.playModeStateChanged += change =>
            {
                if (change != PlayModeStateChange.EnteredEditMode) return;
                foreach (RingKVException error in Client.DisposeAll()) UnityEngine.Debug.LogException(error);
            };
        }
    }
}
